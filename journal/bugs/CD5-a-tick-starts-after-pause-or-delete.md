# CD5. A tick that waits for its place starts after `pause` or `delete`.

**How it showed.** A schedule's `--place` was down when a tick came due. `schedule pause`, or `delete`, exited 0, and `batches` had no batch of that tick. When the place returned, the batch was made and the job ran.
`pause` is promised to skip the ticks that wait, and after `delete` only "a plan that has begun goes on". Release 0.4 also ran this tick after a pause.

**Found by** an independent tester (a model).

**Cause.** The tick is at `Stage::Planning` from when it is due, and `show` calls it `running`. `Schedule::pause` and `Schedule::delete` leave such a run alone, and `decide` makes its batch without looking at either. Nor does it look at `--catch-up`.

**Test.** `waiting_ticks:pause-while-the-place-is-down` and `waiting_ticks:delete-while-the-place-is-down` in `tests/cases/` fail. `waiting_ticks:pause-control` passes.
