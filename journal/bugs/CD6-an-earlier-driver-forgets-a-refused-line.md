# CD6. A driver of release 0.4 forgets that a line was refused, and the tick is done.

**How it showed.** One node of three was upgraded, and drove the schedules. A plan yielded 50 lines of 100 kB, one for a place that does not exist. The node was killed while the plan still ran.
The tick was then `done`, with 49 launches, and `results --check` exited 0. With only this release it fails, and so it does with only 0.4. A tick is promised to be `done` only if every line was launched, and a cluster may go back until `finalize`.

**Found by** an independent tester (a model).

**Cause.** Also in format 15, the new driver goes on past a refused line. It notes the error in a run that is still `Planning`, and lets the plan's home drop the line after 4 MiB or about 34,000 lines.
The old driver never sees that line. Its `end_plan` overwrites the run's `error` with its own verdict, and has the plan's hidden batch forgotten, which holds the only record of the line.

**Fix.** Before format 16, no line is dropped from the output once one has been refused. The driver stops the plan at its next pause, and the tick fails. A driver of either release that takes over finds the line, or a cancelled plan.
Nothing else would make the old driver fail the tick and keep the line: it overwrites the error, and forgets the hidden batch of a plan that has ended well.

**Cost.** Until `finalize`, a bad line stops a plan of over 4 MiB or about 34,000 lines, as it did in release 0.4.

**Test.** `earlier_drivers:refused-line-and-an-earlier-driver`, in `tests/cases/`. It waited for the plan to reach a gate past its first pause, which the plan now never does. So it kills the driver once the plan is at the gate or has been stopped.

It asks the same as before, and also that the error names the line. Without the fix it still fails, with a tick that is `done`. In `earlier-driver-takes-a-running-plan` the gate comes before the pause, so the old driver does take over a plan.
