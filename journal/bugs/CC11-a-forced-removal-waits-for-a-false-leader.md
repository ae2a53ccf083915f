# CC11. `node remove --force` waited for ever for a place that was beyond repair.

**How it showed.** Both followers of a place died, and the first was forced out within a second. `status` showed the survivor as the leader for good, and the removal of the second never named the place as lost.

**Found by** an independent tester (a model).

**Cause.** The first removal gave the slot to a newcomer before the leader had stepped down. The leader counted it because its node was alive, though it could never recover.

**Fix.** A node that has taken a slot by force counts towards a leader's staying only once it has answered an append. If it can recover after all, it can also vote, so the survivor is elected again.

**Test.** `forced_removals:removal-just-after-two-deaths` in `tests/cases/`.

**Cost.** Perhaps one more election, after a forced removal beside a dead node.
