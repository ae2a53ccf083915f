# CE2. `cancel` commits half of a held step.

A child caught the `Cancelled` that its handle gave it, and went on. A later step took 5 from one row and raised, so that step was dropped and the child was held.
The owner then gave up with `waypoint cancel`. The step ran again, and its first half committed. The failure was reported.

The reference says that `cancel` raises `Cancelled` at a held agent's last wait, and also that an agent gets no second `Cancelled`. Neither leads an owner to expect that giving up applies a dropped write.

**Found by** an independent tester (a model).

**Cause.** `Resident::cancel_hold` (`place/src/agent/hold.rs`) leaves the old wakeup to an agent that has had its `Cancelled`, and failures are final in a cancelled launch. Release 0.4 committed the half at once.

**Test.** `retried_children:give-up-after-a-caught-cancel` in `tests/cases/`. It is open.
