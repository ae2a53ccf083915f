# 920. A deadline is kept by the resource's place, and `TimeoutError` means "no effect"

## The problem

An agent could not fall back when a carrier was down. `get(timeout=2)` limits one attempt, and the call is tried for ever. A fallback is safe only if the first call can no longer happen, so the hard part is the promise and not the timer.

## Who keeps the time

| option | verdict |
|---|---|
| The agent's place, as for a `sleep` | It would also end a wait for a place that is down. But that place may still make the call, so every such timeout would have to be `InDoubt`. |
| The driver, with a timer around the attempt | It knows nothing of queueing or of earlier attempts, and dies with its node. |
| **The leader of the resource's place, by its steady clock** | Chosen. It already decides whether an attempt may have left ([540](540-the-leader-owns-every-attempt.md)). The deadline is stored with the call, and the answer is a record, so a deposed leader cannot give one. |

The rule reuses what a kill needs: the leader withdraws its consent, and that either comes before the request or the commit, or does not.

- An attempt that an earlier leader has marked raises `InDoubt` at the deadline. Waiting for its host could sometimes say more, but would be up to 4 s late.
- After a failover, every call on a database waits for a fence, although its deadline has passed. Nothing records which of them were begun, and marking each would cost every transaction a change.
- A `GET` that was sent is dropped at the deadline. Otherwise a hung service would keep all 64 connections for 30 s after it had recovered.
- A statement inside a block takes no deadline. The block runs again on its receipt, so a timeout in its middle would have to be replayed. It raises `RuntimeError`.

## Formats

`Call` and `Binding` have no list of options. A map of deadlines in the state's options would be written whole at each flush. So each is stored through a twin struct whose one enum has a new last variant, and the pinned lists see only that variant.

The names of the natives are pinned, because an older node could not link a program that has a new one. So the old natives take more arguments.
The library's waiting calls are also left exactly as they were, with the deadline in a pair with the resource's name. Seven agents that the last release had held, in `join`, in remote tables and in four HTTP methods, all took new code afterwards.

## What went wrong

- A place recorded no anchor for its clock while only calls waited, so a transcript lost 9 s of a deadline at a failover. Calls now count as alarms do.
- The simulator's first check of the rate used true seconds, and failed at seed 1. Its hosts' monotonic clocks run at 60% to 160%, and a later seed showed that they also jump forward. No node can tell, so the check now counts by the fastest clock, with every jump.
