# R10d. A voter with a disk from its time as a newcomer passed for one whose loss had been accepted

**How it showed.** In seed 6001052 of `--replacements --member-changes --frenzy`, a learner emptied itself just after a voter came back with a bad disk, although no operator had accepted a loss.
A unit test then showed worse: with such a disk on one voter and an empty disk on another, the group did not halt, and went on from a copy that might have been behind.

The simulator's random seeds found this bug.

**The cause.** A newcomer and a replica whose loss was accepted both stored the zero position as what they had lost. A later member that started from such a disk told the learner that a loss
had been accepted, and ignored its watermark.

**The fix.** The provenance stores the operator's acceptance by itself, and only that overrides the watermark or empties a learner.
The simulator lets a learner go back to index 0 only at a place where a loss has been accepted.

**The tests.** `a_voter_with_its_disk_from_when_it_was_new_does_not_say_that_a_loss_was_accepted` and `a_disk_from_when_a_voter_was_new_does_not_hide_a_loss`, in `crates/node/src/replica/tests/provenance.rs`.

Without its watermark, such a disk still looked like that of a newcomer that was never filled. Counting every empty former newcomer as a loss halted a group that had lost nothing
(seed 6000052 of `--replacements`), because a slot can begin to move again before its newcomer has been filled, and that move can be cancelled. The map now remembers such a newcomer until it has recovered
(`SlotAssignment::unfilled`). So a replica that has stored that it is new, and is not new in the map, knows that its disk is old. After a start it first fetches any newer map that a peer has.
The tests are `a_disk_from_when_a_voter_was_new_does_not_hide_a_loss_even_without_watermarks`, and one with whole nodes in `crates/sim/src/regressions/old_disks.rs`.

**The cost.** The map has one more field, so `cluster.json` has format 3. One more byte in a stored provenance and in an answer to a recovery question. A group with two such bad disks now waits for the operator.
