# 1170. Passing a call over within its group

## The problem

Under overload, the oldest call has too little time left for an answer (OV1). Sending such calls last starved a short deadline beside any queue of slower calls (CF1).

## The options

| a call that is short of time | |
|---|---|
| goes behind all others. | CF1. |
| goes behind its own tenant's. | The first fix. It held between owners, but a call still starved behind its own tenant's slow ones. And the operator's batches are each a tenant, so many small batches brought OV1 back. |
| yields to newer calls once its kind has missed a deadline. | Not built. It needs no estimate, but it feeds itself: the old calls that it starves keep it going. |
| is judged by the answers to its path. | Not built. A path with an id in it never has an estimate. |
| changes places with the newest call of its owner that has about the same deadline. | The second fix. A quick batch was judged by a slow one's answers, and lost its turns to it (DA5). |
| **the same, within its batch.** | Chosen. Many small batches get no help with OV1, but none does worse than in release 0.4 for another's sake. |

A program chooses a deadline to suit what it asks, so the deadline's length, to a power of two, stands for the kind of call. Each such group has its own answer time.
Since two calls only change places, no turn passes to another group, and a wrong estimate can only reorder the group's own calls.

The margin was the usual time again, which made every call of 2 s with a deadline of 3 s short of time. It is now a quarter of that, or four times the spread.
