# DA7. A tick that is past `--catch-up` still holds up the later ones

**How it showed.** A schedule had `--catch-up 5s`, and its `--place` was down. The operator set it again with a place that served. No tick ran in the next 40 s: the first was still `waiting` at an age of 53 s, and the 22 behind it were skipped.
The manual says that a waiting tick which is older than `--catch-up` is skipped. Release 0.4 stalls too, as did the build before the fix of [CD5](CD5-a-tick-starts-after-pause-or-delete.md). Before `finalize` the old tick is now skipped, and the others run.

**Found by** an independent tester (a model).

**Cause.** Only `decide` looks at `Run::begin_by`, and `begin_tick` calls it only once the place and the registrars have answered. `advance`, in `crates/schedule/src/ticks.rs`, counts the run as running until then. A registrar that is down has the same effect.

**Test.** `held_up_ticks:too-old-tick-holds-up-the-others` in `tests/cases/`. In its control no tick comes due at the place that is down.
