# 701. In a loop of cleanups, the end of a block comes first

## The problem

[Decision 641](641-cancelling-a-loop-of-cleanups.md) raised `Cancelled` between two rounds unless it recognised a handler that this would miss. Testers kept finding handlers that it did not recognise
([TR7 to TR9](../bugs/TR7-handlers-that-a-cancelled-loop-missed.md)). It also leaked the last claim of `job = claim(); while job: try: ... finally: release(); job = claim()`.

## The options

| option | verdict |
|---|---|
| Recognise more wrappers and managers | Not built. A flag in a `finally` has no shape to recognise. |
| Always at the end of the next block | This was the first fix of [TJ1](../bugs/TJ1-cancelled-in-the-middle-of-a-round.md). An `__exit__` that acts whatever was raised loses the line after it. |
| Between rounds only if nothing was written since the cleanup | Not built. It needs no inference, but loses that line whenever it writes a row, as in [TP8](../bugs/TP8-an-except-in-the-cleanup.md). |
| Do not end a doubtful loop | Not built. That is TH1 again. |
| **At the end of the next block, unless nothing could tell the two apart** | Chosen. |

So the burden of proof has changed sides. Any `finally` or `with` of the round around the waiting cleanup counts, whatever it does. A generator counts if the run has seen it enter a block and yield there,
whatever wraps it. The price is that such a round is cut at the wait, as an ordinary wait would cut it.

## What is still inferred

`with X(): pass; f()` is right between rounds if `f` completes what `X` did, and at the block's end if the next `X` undoes `f`. Nothing in the loop says which.
We take `f` for the next round's work if it has had an effect, and either the same call stands before the loop or the round hands a variable on.
Our first version took the sum of `sum(... for ...)` for such a variable, which an existing test showed.

## What is left

Each has a test that is expected to fail.

- A claim for which the loop's function shows neither sign is not undone.
- A loop does not end if every round writes, and then raises into a sibling of its `except Cancelled` that writes too. The only point inside that `try` would replace an exception that may be on its way to a refund.
