# DA8. Before `finalize`, a waiting tick holds up others although they may overlap

**How it showed.** A schedule had `--overlap allow`, and its `--place` was down. The operator set it again with a place that served. In a cluster that was upgraded but not finalized, no tick ran in the next 40 s.
The manual says that such a tick starts whatever earlier ones do. Release 0.4 ran 20, a finalized cluster 20, and the build before [decision 1160](../decisions/1160-schedules-before-finalize.md) 18.

**Found by** an independent tester (a model).

**Cause.** `step_in_format_15`, in `crates/server/src/http/schedules/driver.rs`, starts no tick unless the places of all that are due have answered. So it lasts until the place returns, the schedule is paused, or the old ticks pass `--catch-up`.

**Fix.** Readiness is per place, in `World::unready`. `advance` leaves the ticks of a setting whose place is silent, counts them as one that runs, and goes on to the later settings.
Each period already stores how far it has been dealt with, so release 0.4 can take over such a schedule.

**Cost.** Before `finalize`, each step first waits 5 s for the silent place, so the other ticks start up to about 10 s late meanwhile.

**Test.** `in_format_15_ticks_pass_those_of_a_silent_place_only_if_they_may_overlap`, in `crates/schedule/src/tests.rs`, and `held_up_ticks:allow-before-finalize` in `tests/cases/`. Its control is finalized.
