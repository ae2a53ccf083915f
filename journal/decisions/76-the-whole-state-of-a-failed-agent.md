# Keeping the whole state of a failed agent

## The problem

The promise is that an owner gets "a failure report with the last durable state". A report held the first 400 bytes of each variable, and the image
was thrown away. On the old binary, an agent that failed at its 30th stop showed 6 of its 29 findings, and all 7 `PlaceLost` reports of agents
that had been asleep at the lost place had no frames at all.

## What to keep

| option | why, or why not |
|---|---|
| Longer text in the report | Any limit cuts some agent, and it would make every line of `results` large. Text can also be exponentially longer than the state, since `x = [x, x]` doubles it. Not built. |
| Always the image from before the step | It costs nothing to make. But an exception's step commits, so this would hide what the last step found. An agent that fails in its first step has no image. Not built. |
| An image saved at the failure | The exception has unwound the frames by then, and an `Unsupported` stops in the middle of an instruction, where no image can be made. Not built. |
| **The stored image where that is the last durable state, and otherwise the frames' variables in the image's encoding** | Chosen. |

A cancelled, stranded or over-budget agent keeps the very bytes that its place held, so nothing is traced, and it could be resumed from them. After an
exception, the variables of the unwound frames are handed to the prelude's `_uncaught` as one tuple, and the host encodes what they reach. The home
stores either with the outcome, keeps the program until the batch is forgotten, and leaves the bytes out of every ordinary reply.

The interpreter remembered only the 32 innermost frames that an exception had left. That would have lost the variables of `main` under any deep
recursion, so it now remembers all of them, bounded by the size of the stack.

## Keeping a state must not change a run

Saved states count against no budget of the program. Otherwise a launch whose children fail while holding large inputs would newly end in
`BudgetExceeded`. Charging fuel for the encoding was rejected for the same reason. They have bounds of their own instead: 64 MiB in one step, and 1 GiB for
the children of one launch. The state of `main` is always kept, and a report that lacks its whole state says so.

## Where the text is made

The first plan was to render at the home's leader, as `inspect` does for running agents. But a node repeats a request that has had no answer, and a
leader turns away a second rendering while one is under way, so a slow rendering might never have been delivered. The home now only hands out 512 KiB of
bytes at a time, and the node that was asked fetches the code and renders. With a debug build on a heavily loaded machine, `inspect --full --json` of 200,000
small records took 0.29 s and gave 8.3 MB.

Shared values are written out each time, as `repr` does, until that passes a bound. Then labels are used (`#1=[...]`, `#1#`), which loses nothing.

## `PlaceLost`

A home now keeps a launch's arguments while it runs, and a report with nothing newer shows them. Sending each child's task to the home at its birth would
give a better report, but would make every `spawn` carry its arguments a second time. That was not built.

A launch that had lost letters used to be ended at once, so even its living agents were reported with no state. Now the home stops them, and waits for
their own reports. Such a launch therefore ends a little later than the census does.

## A wrong guess

Two simulator tests then failed with "the audit is stuck", because some nodes never freed their code. This looked like a leak. In fact the audit sent
`Forget` only to the places that the cluster began with, and so missed an added place that had inherited outcomes from a retired one. That had been
harmless while outcomes needed no code. The audit now tells every living place, as `waypoint forget` does.

## What it costs

Failed agents take about the room that their images did, but at their homes, and until the batch is forgotten. With 100 agents of 4 MB on three nodes,
each node held 434 to 454 MiB while they slept, 438 to 449 MiB after they had been cancelled, and 452 MiB when they had raised an exception instead.

Saved states count towards the 256 MiB that a retiring place can hand over, so a batch with many large failures must be forgotten before its home can retire.
What it costs the night to keep each running launch's arguments was not measured.

## What a review changed

A step may store at most 256 MiB, but the state that an exception saved had no bound except the memory budget. With a large budget, one failure made a record
of any size, and the length of a packet has only 32 bits. A state of over 256 MiB is now replaced by the one from the agent's last wait.
