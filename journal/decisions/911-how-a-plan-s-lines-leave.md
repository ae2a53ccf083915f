# How a plan's lines leave it

**The problem.** A plan is an agent that may be anywhere, and yields millions of lines. Each must be launched once, in bounded memory, and those before a failure must be launched too.

| option | why not |
|---|---|
| Collect a chunk in the agent, and hand it over at a wait | A plan that yields a line and then sleeps, or waits for that launch's row, would launch nothing meanwhile. A plan that ran out of fuel would lose lines of steps that had been committed. |
| A step for each line | A step saves the agent's image. A plan that holds a list of n rows would take time in n². |
| `send` to a mailbox, and `receive` for the go-ahead | The plan may use its own mailbox. Messages that are left when a launch ends are dropped. |
| **Print each line, and pause every 32,768 lines or 4 MiB** | Chosen. Output is already committed with its step, ordered, delivered once, kept in the outcome, and read by a long poll. |

The pause is a call to a server that does not exist. The home answers it when the driver says that it has launched the lines, and drops the output. That is the only new thing that a home does.

A step that runs out of fuel is dropped with its lines. So each of the first 32 lines ends its step, and later steps have a sixteenth of the lines so far, up to 4,096.

The plan runs in a hidden batch of its own. In the tick's batch, every count, cursor and checksum of outcomes would have had to leave it out.

**Conflicts.** `waypoint launch` goes on past a conflict, but a plan must stop at one, and lines are sent 8,192 at a time. The driver keeps a hash of the first 900,000 ids (17 MiB), and sends a line alone if its id has had another line. Beyond those, some later lines may be launched.

**A silent place.** At first the driver waited for the verdicts on each part of the output before it read the next. A plan that yields a line for each depot then stopped at the first depot that was down. It now waits only at a pause, and a line whose place is silent leaves the window.

**A cancelled plan** first stayed in its pause for ever, because only a kill interrupts a call. A test that counted the agents that were left found that.

**A wrong guess.** The plan's entry first found the main module in `sys.modules`. It is there only once something has imported `sys`, so a plan with no imports failed with `KeyError`.
