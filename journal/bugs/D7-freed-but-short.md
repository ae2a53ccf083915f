# D7. Deleting freed no disk while anything wrote to the place

**How it showed.** All 100 MB of rows were deleted from short disks while one agent woke every second. A minute later, launches were still refused.

An independent review of storage reported this bug before the round of fixes.

**Cause.** A checkpoint came only after a quiet spell, or once the log was four times the size of the old checkpoint. The log shrank only when idle.

**Fix.** A place whose state has shrunk to under half is checkpointed at once. While the disk is short, so is any place that has a quarter more on disk than in its state.
The log then frees its segments without waiting to be idle.

**Test.** `a_place_that_has_shrunk_checkpoints_although_it_is_not_quiet` in `crates/sim/src/regressions/room.rs`, and the case `disks:freed-but-short`.

**Cost.** Some more checkpoints.
