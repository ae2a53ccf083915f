# CD6. A driver of release 0.4 forgets that a line was refused, and the tick is done.

**How it showed.** One node of three was upgraded, and drove the schedules. A plan yielded 50 lines of 100 kB, one for a place that does not exist. The node was killed while the plan still ran.
The tick was then `done`, with 49 launches, and `results --check` exited 0. With only this release it fails, and so it does with only 0.4. A tick is promised to be `done` only if every line was launched, and a cluster may go back until `finalize`.

**Found by** an independent tester (a model).

**Cause.** Also in format 15, the new driver goes on past a refused line. It notes the error in a run that is still `Planning`, and lets the plan's home drop the line after 4 MiB or about 34,000 lines.
The old driver never sees that line. Its `end_plan` overwrites the run's `error` with its own verdict, and has the plan's hidden batch forgotten, which holds the only record of the line.

**Test.** `earlier_drivers:refused-line-and-an-earlier-driver` in `tests/cases/` fails. `earlier_drivers:later-driver-control` passes.
