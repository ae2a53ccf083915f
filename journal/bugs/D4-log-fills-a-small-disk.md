# D4. The log filled a small disk although the data did not grow

**How it showed.** 50 MB of rows were overwritten again and again on disks of 280 MB, until all three were full.

An independent review of storage reported this bug before the round of fixes.

**Cause.** The log raised its budget to five times its checkpoints after it had limited the budget to what the disk affords.

**Fix.** The disk's limit is applied last, to the budget, to the growth while the log waits for checkpoints, and to the spare files. A log that is over it frees all the segments that are due at once.

**Test.** `the_log_asks_for_a_checkpoint_while_the_disk_still_has_room_for_it` in `crates/server/src/log/tests/small_disk.rs`, and the case `disks:overwritten-rows`.

**Cost.** On a small disk the log checkpoints and copies more often.
