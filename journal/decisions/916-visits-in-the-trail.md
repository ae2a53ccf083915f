# An agent carries its visits in its trail

**Problem.** A finished launch had no path, and a running one only eight places without times or lines. Tracing has all that, but sends the home a letter for each step, which more than doubles the
cheapest hop ([62](62-paths-and-memory-reports.md)). History must be there for every launch, for at most 3% of the night's CPU.

| where the visits go | |
|---|---|
| An option of `Resident`, and one of the offer | An agent inside its caller has visits of its own. Reports, holds, salvaged states and inspections would each need a second field, and none has options. |
| Inside the image | A step that is dropped, or an agent that is killed, would have to decode its machine to show them. The transport's deltas would cover them, but they are only about 150 bytes in a night. |
| In `Trail` | Chosen. It is already in every boundary, report and view. Only a `main` that returns needs something new: one post, in the letter that it sends anyway. |

A trail was a list of at most eight places. Visits are two more items of that list, a place that cannot exist and then the visits, so an old trail has its old bytes.
The pinned formats cannot see this, so the unit tests pin the bytes. The eight places stay, because a report's path counts hops, and visits also count `go(here())`.

A visit is three or four varints: the place, the milliseconds since the last visit, and the line. Microseconds would add a byte or two to each. File names are in a table, and not indexes into the program, because a retry can
change the program, and a finished launch's program is freed. An arrival appends to bytes that it has just decoded, and `go` writes nothing if its call is the same as last time, as in a loop.
The oldest are dropped 33 at a time, since that means encoding the rest again.

**Cost.** In a profile of a night of 1,500 agents of 4 KiB, the functions of `Trail` and `Visits` had 0.9% of 9,000 samples, and that includes the eight places that a trail had before.
This is a lower bound: it misses what is inlined elsewhere, and the allocator's share. It was the `quick` profile, on a machine with a load of 200. No night has been timed with and without history.
