# G1b. The log took the space that flushes needed

**How it showed.** With 150 agents of 2 MB on disks of 250 MB, two of three disks filled for good in 5 of 70 runs on a busy machine.

**Found by** a test.

**Cause.** Only a flush lets the log free its entries. A burst of entries left the flush no space, and the record of a flush waited behind writes that did not fit.

**Fix.** A large write waits while it would take the space for a flush, for up to 5 s without progress. Checkpoints overtake the writes that wait.

**Test.** `crates/server/src/log/tests/small_disk.rs`, and by chance `store:agents-beyond-the-disks`. With the fix, no disks filled for good in 160 runs. Five of those runs had not ended after 100 s although the disks had space. That was [G1c](G1c-places-waited-for-each-others-disks.md).

**Cost.** One more `statvfs` for each write of over 64 KiB. It was not measured.
