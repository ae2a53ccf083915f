# D1. After a failed sync the node trusted the page cache, and the next reboot lost its log

**How it showed.** Each disk of a place failed one sync in turn. Each node stopped, was started again, and was healthy before the next. After a clean reboot, none of the
7 confirmed rows was left.

An independent review of storage reported this bug before the round of fixes.

**Cause.** When a sync fails, Linux marks the pages clean and keeps them in the page cache. The restarted node read the unwritten frame from there, synced it with no error,
and appended after it. On the disk the log had a gap, so the next start after a reboot set it aside.

**Fix.** A start syncs each segment and drops it from the page cache (`POSIX_FADV_DONTNEED`) before reading it, so it sees only what the disk holds. The frame that failed was
never acknowledged, and is treated like any torn write. Writing the last frame again would also have worked, but a power cut during that write could tear a frame that had been acknowledged.

**Test.** `what_is_written_after_a_failed_sync_and_a_restart_survives_a_reboot` in `server/src/log/tests/failed_sync.rs`, whose disk now fails as Linux does, and the case
`disks:failed-sync-then-reboot` on ext4.

**Cost.** A restart reads its whole log from the disk, as it always did after a reboot.
