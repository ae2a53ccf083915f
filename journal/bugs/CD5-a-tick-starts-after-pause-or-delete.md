# CD5. A tick that waits for its place starts after `pause` or `delete`.

**How it showed.** A schedule's `--place` was down when a tick came due. `schedule pause`, or `delete`, exited 0, and `batches` had no batch of that tick. When the place returned, the batch was made and the job ran.
`pause` is promised to skip the ticks that wait, and after `delete` only "a plan that has begun goes on". Release 0.4 also ran this tick after a pause.

**Found by** an independent tester (a model).

**Cause.** The tick is at `Stage::Planning` from when it is due, and `show` calls it `running`. `Schedule::pause` and `Schedule::delete` leave such a run alone, and `decide` makes its batch without looking at either. Nor does it look at `--catch-up`.

**Fix.** A tick *waits* until `decide` gives leave to make its batch, and that is stored at two places before the batch is made. Until then `pause`, `delete` and `--catch-up` apply to it as to any tick that waits.
Marking the run at the `pause` would not do, since a driver may already be making the batch, which nobody would then finish. Asking the place before `advance` would leave the same bug for a batch whose registrars are down.

Format 15 cannot store that a run waits. There the driver starts a tick only once its places have answered ([decision 1160](../decisions/1160-schedules-before-finalize.md)).

A tick that is only just within `--catch-up` has 10 s to begin, or a slow cluster would miss every tick of a backlog. `schedule run` exits 1 if its tick is skipped while it waits.

**Cost.** `Run::begin_by`, a field of format 16, and one more write for each tick. Before `finalize`, a tick is past stopping if `schedule run` or a driver of release 0.4 has started it, if its place dies just after it has answered, or if it waits for a registrar under `--overlap allow`.
`show` now calls such a tick `waiting`, so `a_tick_that_comes_while_its_place_is_down_goes_to_the_stand_in` waits for that status instead of `running`.

**Test.** `a_tick_that_waits_for_its_place_yields_to_pause_delete_and_catch_up_until_it_has_begun` and `an_early_tick_that_is_paused_before_it_has_begun_is_not_used_up`, in `crates/schedule/src/tests.rs`.

`waiting_ticks:pause-while-the-place-is-down`, `delete-while-the-place-is-down`, `pause-before-finalize` and `delete-before-finalize` in `tests/cases/` failed, and now hold.
