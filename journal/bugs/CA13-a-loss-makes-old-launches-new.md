# CA13. A loss makes old launches new.

**Open.** A launch was running when its home was declared lost. `list --since` a time after its start then printed it, and exited 0. `batches` gave the time of the loss as its batch's beginning.
The known issues say only the opposite, that `--since` misses such a launch.

**Found by** an independent tester (a model).

**Cause.** `State::add_record` (`place/src/state/launches.rs`) sets a batch's `began` when the stand-in rebuilds its first record. `PendingSearch::admits` uses that for a launch that has no `started_at`.

**Test.** `beginning_times:home-is-lost` in `tests/cases/`. Its control is `home-retires`.
