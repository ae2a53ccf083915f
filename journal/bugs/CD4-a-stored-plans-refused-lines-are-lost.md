# CD4. The refused lines of a schedule that release 0.4 has set are lost.

**How it showed.** A plan yielded 40,000 lines, two of them for a place that does not exist. The tick failed, and its error said that `waypoint results 'night (plan)-…'` has every line that was refused.
That had `line 4` and `line 8`, each failed with "`_Plan.main()` takes 1 positional argument but 2 were given", and neither with its text or its reason. Only the first is in the tick's error, cut to 300 characters.
A refused line is promised to be kept with its text. It takes no fault, and meets every schedule that was not set again after the upgrade. A short plan's lines are still in its output, among the good ones.

**Found by** an independent tester (a model).

**Cause.** `Pass::record` in `crates/server/src/http/schedules/lines.rs` records a line by launching the schedule's own program with a second argument. `_Plan.main` is part of that program, and release 0.4's takes only one.
The driver checks only that the launch was accepted, and then lets the plan's home drop the line.

**Fix.** `Machine::plan` makes a record the launch's result by itself, so it no longer matters which release has built the program. `_Plan.main` keeps its second parameter for nodes of release 0.4, which still call it.

**Cost.** A record fails as before if both its program and the node that runs it are of release 0.4. The plan's output then has the line, by the fix of [CD6](CD6-an-earlier-driver-forgets-a-refused-line.md).

**Test.** `a_refused_line_is_recorded_without_the_code_for_plans_that_its_program_was_built_with`, in `crates/place/tests/transcripts/schedules.rs`.

`stored_plans:refused-lines-of-an-earlier-plan` in `tests/cases/` failed, and now holds.
