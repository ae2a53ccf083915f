# DK6. A kill during a start voided the bookmark

**How it showed.** Three processes were killed, and one stayed dead. Another was killed again during its first sync. Every place then waited for the dead node.

**Found by** an independent tester (a model).

**Cause.** A run's first batch and its watermark name the new run before its first bookmark is kept. In between, the old bookmark fitted neither.

**Fix.** Until a run has kept a bookmark, its batches also name the one that it inherited. A process that finds a bookmark which counts endorses it, for itself and for the last writer of the watermark. Both additions follow what release 0.4 reads, so they need no new format.

Going on with the old run's name and numbers would have been simpler. But two copies of one disk could then each go on, and the one that had got further would pass for the other.

**Test.** The new model `crates/model/src/bookmark.rs`, `a_process_that_is_killed_just_after_its_first_sync_still_needs_no_dead_peer` in the simulator, and `a_bookmark_outlasts_processes_that_are_killed_before_they_keep_their_own` in `crates/server/src/bookmark.rs`.

**Cost.** About 20 bytes in a run's first batches, and one write to shared memory at a start.
