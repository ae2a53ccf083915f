# TN9. `backup --verify` read the page cache

**How it showed.** One bit of a backup was changed on its device. `--verify` exited 0, and 2 after a remount.

**Found by** an independent tester (a model).

**Cause.** It used plain reads, and a backup is cached just after it has been written or copied.

**Fix.** Each file of a backup, with the manifest and the map, is synced and then read directly. A restore reads in the same way.

**Test.** `verdicts:backup-of-a-place` and `verdicts:manifest-of-a-backup`.

**Cost.** A restore reads its backup from the disk twice. That was not timed.
