# EF2. No registry takes over before the first schedule is set.

**How it shows.** In a cluster with panels and no schedule, two nodes of `@registry-0` are killed. `schedule set` and `schedule list` then wait for it, and had not ended after 30 s. If a schedule exists, another registry takes over, as the manual says.
Release 0.4 has no takeover at all.

**Found by** an independent tester (a model).

**Cause.** `stand_by` in `server/src/http/schedules/succession.rs` watches the keeper only once its own registry has a copy of some schedule. A command that waits for the keeper does not start a takeover.

**Test.** `takeovers:first-schedule` in `tests/cases/`. Its control is `later-schedule`.
