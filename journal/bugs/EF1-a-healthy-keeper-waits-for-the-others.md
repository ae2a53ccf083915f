# EF1. A healthy keeper of schedules waits while both other registries are down.

**How it shows.** In a cluster of 4 nodes and 100 places, n0 and n3 are killed. That stops `@registry-6` and `@registry-12`. The keeper, `@registry-0`, still serves, and so do two other panels and the schedule's place.
No tick runs, and `schedule pause` waits. Release 0.4 goes on with both. By their layout, 6 nodes in two zones have the same trouble when the second zone is down, which was not run.

The manual says that a tick waits for the same places as any batch, and that any second place confirms a change.

**Found by** an independent tester (a model).

**Cause.** Since [decision 1230](../decisions/1230-another-registry-takes-over-the-schedules.md), every read and every confirmation needs two of the three candidates (`latest_epoch` in `server/src/http/schedules/succession.rs`).
The decision names this cost, but the manual did not.

**Test.** `takeovers:both-others-down` in `tests/cases/`. Its control is `one-other-down`.
