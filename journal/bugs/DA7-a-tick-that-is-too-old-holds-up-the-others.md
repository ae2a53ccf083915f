# DA7. A tick that is past `--catch-up` still holds up the later ones

**How it showed.** A schedule had `--catch-up 5s`, and its `--place` was down. The operator set it again with a place that served. No tick ran in the next 40 s: the first was still `waiting` at an age of 53 s, and the 22 behind it were skipped.
The manual says that a waiting tick which is older than `--catch-up` is skipped. Release 0.4 stalls too, as did the build before the fix of [CD5](CD5-a-tick-starts-after-pause-or-delete.md). Before `finalize` the old tick is now skipped, and the others run.

**Found by** an independent tester (a model).

**Cause.** Only `decide` looks at `Run::begin_by`, and `begin_tick` calls it only once the place and the registrars have answered. `advance`, in `crates/schedule/src/ticks.rs`, counts the run as running until then. A registrar that is down has the same effect.

**Fix.** That of [DA6](DA6-a-tick-starts-after-a-revocation.md). `advance` now misses such a run too, whether or not its place answers. It is safe, since no batch is made before the leave is stored.

**Cost.** The driver looks at a schedule each second while a run of it waits. A tick still has 10 s to begin, so one with a shorter `--catch-up` holds up the others for that long.

**Test.** `a_tick_that_is_too_old_holds_up_no_other_although_its_place_is_silent`, in `crates/schedule/src/tests.rs`, and `held_up_ticks:too-old-tick-holds-up-the-others` in `tests/cases/`. In its control no tick comes due at the place that is down.
