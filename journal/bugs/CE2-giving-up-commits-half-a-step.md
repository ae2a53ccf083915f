# CE2. `cancel` commits half of a held step.

A child caught the `Cancelled` that its handle gave it, and went on. A later step took 5 from one row and raised, so that step was dropped and the child was held.
The owner then gave up with `waypoint cancel`. The step ran again, and its first half committed. The failure was reported.

The reference says that `cancel` raises `Cancelled` at a held agent's last wait, and also that an agent gets no second `Cancelled`. Neither leads an owner to expect that giving up applies a dropped write.

**Found by** an independent tester (a model).

**Cause.** `Resident::cancel_hold` (`place/src/agent/hold.rs`) leaves the old wakeup to an agent that has had its `Cancelled`, and failures are final in a cancelled launch. Release 0.4 committed the half at once.

**Fix.** The rule for holds wins. If a launch's cancellation ends the hold of an agent that has had only its handle's `Cancelled`, the agent gets a second one, at its last wait or right after its cleanup (`Resident::is_given_up_by`).

**Test.** `transcripts/held_children.rs`: `giving_up_a_child_that_has_caught_its_cancelled_commits_no_half_step`. From outside: `retried_children:give-up-after-a-caught-cancel` in `tests/cases/`.

**Cost.** "No second one" has an exception. If the step that failed is itself the handler of `Cancelled`, or a cleanup, giving up still runs it, and its failure is final, as in any cancelled launch.
