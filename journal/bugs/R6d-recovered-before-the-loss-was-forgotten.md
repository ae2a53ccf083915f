# R6d. A node reported that it had recovered while the note of its loss was still on its disk

**How it showed.** Seed 77801025 of `--losses --member-changes` was stuck, and none of its groups ever began. One disk was emptied before any group had an entry. Its node reported that it had recovered,
and was killed 10 ms later, which was less than a sync. A second disk was then emptied.

The simulator's random seeds found this bug.

**The cause.** A node drops the note of a loss when its map is confirmed, and reported `recovering` 0 without waiting for that write. If the note survives a crash, every empty replica counts as lost again,
and one more bad disk halts its group. We inferred this from the seed's story, and the test shows the early report.

**The fix.** The node counts as recovering until that write has been synced.

**The test.** `a_node_has_recovered_only_once_its_note_of_the_loss_is_gone_from_its_disk`, in `crates/sim/src/regressions/old_disks.rs`.

**The cost.** A node with a replaced disk is ready up to one sync later.
