# TS1. Files that were written over the originals were believed

**How it showed.** A copy of running nodes was put back with `cp -a`, and `table dump` exited 0 without a confirmed row.

**Found by** an independent tester (a model).

**Cause.** The file `origin` was made anew only at a start, so a copy from the same run still fitted it.

**Fix.** It is also made anew when the log falls quiet, each second while it does not, and at a stop.

**Test.** `copied_files:put-back-in-place` and `only-node-put-back-in-place`.

**Cost.** A small file, never synced, up to five times a second. A copy still fits if the node was killed within about a second of its first write after the copy.

**A second fix.** The bookmark was asked only about files that their times had already shown to be copies. Now one of the same run that is ahead of the disk proves a loss by itself, at any age. So an expired bookmark stays until its data directory is gone.
A watermark that shows the loss too keeps its exact positions. Only a reboot still hides such a copy. The test is `copied_files:put-back-behind-the-bookmark`, and a script in `regressions/lineages.rs`.
