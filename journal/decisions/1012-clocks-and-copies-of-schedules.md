# Nothing that a schedule does for good rests on one clock or one copy

## The time of a tick

| option | why not |
|---|---|
| The lesser of the node's clock and the latest of its neighbours' | It stops a fast clock, but a slow node that serves `set` would make yesterday's tick. |
| **The median of the node's and its neighbours'** | Chosen. The node's own is used within 2 s of that, since the readings come late. |

If most clocks are wrong, as on one node, the cursor can end up in the future. Putting it back whenever the clock is earlier would run paused ticks, and ticks from before the schedule was set, on any host that boots in 1970. So it goes back by itself only into a stretch of ticks that were *missed*, which are owed anyway. Otherwise the schedule shows as failing until it is set again.

## The time of an expiry

The first design read each launch's end by its home's steady clock. A home keeps only the time of day for that, and a majority of clocks is no help to one node. So the keeper's steady clock times it: each look adds what has passed, and begins again if the count of ended launches has risen. A new keeper has another clock, and loses only the time since the last look.

A launch could still join and end between the last look and `forget`. The driver therefore holds launches back first, with the command that `forget` uses.

## Copies

A change that needs one of two fixed places would stop all ticks while those are down. A stand-in gathers from every place, so any place will do, and more are asked every half second. Places that share a majority of the keeper's nodes would be lost with it, so they are asked only once the others have been silent for 2 s.
