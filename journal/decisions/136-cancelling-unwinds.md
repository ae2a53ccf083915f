# Cancelling unwinds

## The problem

The only cancel was a kill. An agent that had reserved three of ten units inside `try`, and was cancelled while it slept, never ran its `finally`, and
seven units were left. A program had no way to undo its work. The same happened to every child when `main` failed.

## Who raises it, and only once

Three parties can learn of a cancellation first: the home, the agent's place (from the client, for a batch), and its node (from a hint).

| option | verdict |
|---|---|
| Only the home raises it | The home does not know where a sleeper is, and a sleeper would have to wait for a home that is down. |
| Each place remembers whom it has interrupted | A handler that hops would be interrupted again at the next place. |
| **The agent's boundary carries a mark** | Chosen. It costs a hop one byte, and commits with the step that raised the exception. |

The home must see that mark too, or it would interrupt a handler's `receive`. A letter at the moment of raising is the obvious way. But a launch that
loses a letter with a place is killed, so that letter would cut short the clean-up of an agent that otherwise needs no home. The mark therefore goes at
the front of letters that are sent anyway.

## Smaller decisions

- **A running long step or a blocked one begins again,** with its seed, and now knows of the cancellation. Letting it finish was simpler, but it could then begin a hop after
  `cancel` had returned.
- **A child that was born before the cancellation runs to its first wait.** Ending it unrun, as asyncio does, makes `spawn(undo); raise` a race.
- **`agent(f)` is a place where `Cancelled` is raised.** My first version only ended `f` unrun. Its caller then went on as if `f` had run, and
  `while True: agent(sleep, 1)` would never have reached a wait. In a handler, `f` still ends unrun. The simulator then failed 6 of 293 seeds, because a caller also
  went on after a running `f` had been cancelled. That call now raises too.
- **Raising in place of a wait does not end the step.** At first it did, which gave one path for all raising. But that step stored an image, so on full
  disks a plain `cancel` never finished (`disks:full-of-agents`). The step gets its fuel back instead.
- **An agent with nothing to undo is killed instead.** If the exception ends it with no write, line or message, the step is replaced by a kill, which needs no room.
  So a plain `cancel` of sleepers still frees full disks.
- **A failure of `main` unwinds the others even if it is `BudgetExceeded` or `Unsupported`.** Their own state is sound. Only a lost `main` kills them.
- **A handler's own exception is reported as `Cancelled`,** with that exception in the message and the traceback, and still counts as a failed child.
- **A hint carries its home's stamp.** Without that, a handler's line sorted before the line of the failure that caused it, if the handler's clock was behind.
- **Agents that wait in vain for one that met `Unsupported` unwind too,** and are killed only if they all wait again.
- **A deadlock among handlers is not detected,** like any other deadlock. `--kill` ends it.

## Programs without `Cancelled`

A place can see in the program that its library is older, and kills the agent. That is not enough: if `main` waits for a server that waits in `receive`,
an unwinding interrupts neither, so no step ever looks. The home cannot see the program, so such a program's servers announce the fact at their birth.

## Checks

`transcripts/unwinding.rs` sends most of its cases by four routes: hints, letters, and a batch's cancel that reaches the home first or last. The simulator's
`--unwinding` requires each agent to return exactly what it had borrowed, in reverse order, through a server that hops. Eleven older transcripts
depended on a cancel running nothing, and now kill.
