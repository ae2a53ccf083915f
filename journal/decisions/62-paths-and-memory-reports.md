# Paths and memory reports

A failed agent's report named only its last place, `waypoint run` said nothing until the agent printed, and neither `too_large` nor
`BudgetExceeded` said what was large. Trying 33 small programs as a newcomer would also found messages with no next step: a forgotten
import, a misspelt name, an unknown place or table, a result that is not JSON, and a file without `main`, which did nothing in silence.

## Two mechanisms, because there are two needs

**Every agent keeps a trail** (`place/src/trail.rs`): the first place that it left and the last seven. It is beside the count of hops,
in the boundary's record, and not in the image. The machine knows no places; a report can be made when the image is damaged or over budget;
and no capture has to decide what to do with it. A child has a trail of its own, from the place where it was made. Inheriting the parent's
would name places at which the child's code never ran. The trail takes 1 byte before the first hop, and 17 at most among 600 places.

**A launch that asks is traced** (`place/src/trace.rs`): each step posts notes to the home, as `print` does. The other ways were argued, not built:

- Polling, as `inspect` does, misses hops: the first example is over before a second poll.
- The nodes' logs are out of reach on a named cluster, and would show steps that were never committed.
- A marked `print` would count against the limit on output, and could be forged.

Notes count against no budget and use no fuel. One difference remains: they are letters, so a traced launch is stopped if one is lost with
a place that is declared lost, as a launch that prints is. The simulator passed 600 seeds with every owner's launch traced for memory
(a change of one line in `sim/src/clients/owner.rs`, not kept).

## Memory by variable

An object counts for the first variable that reaches it, outer frames first. Dominators would be exact about what a `del` frees, but
would leave a list that `main` passes to a helper with no owner, and that is the usual case. Sizes are the budget's, so a list of small
numbers looks larger than it travels; the refusal gives the image's own size beside them.

Nothing is measured at an untraced `too_large` refusal. If the step that it begins then fails, the refused image is restored again and
measured, since the frames have unwound by then. The agent sees only its `Refusal`. A walk of over 20,000 values leaves the place's thread.

## Costs

One agent with next to no state makes 2,000 hops on one node, under callgrind. The figures are instructions a hop.

| | deciding, stepping and recording | the whole node |
|---|--:|--:|
| before (0b947c8) | 20,356 | 80,388 |
| after, not traced | 21,244 | 84,243 |
| after, traced | 27,540 | 188,433 |

"After" also has that hour's work on `inspect` and on metrics, and the second column moves with how rounds happen to be batched. So the
differences are upper bounds, on the cheapest hop that there is: no replica, no peer and no state. The night itself was not measured here.
An untraced hop carries one more byte for the flag, besides its trail.

`waypoint run examples/first_hop.py` took 73 ms before and 69 ms after (medians of 20, on a busy machine).

A wrong guess: the profile showed some 500 instructions in `SmallVec`'s `extend`, so the trail was given a `Clone` that copies in one go.
The first column became 21,278, and it was taken out again.
