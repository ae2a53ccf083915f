# TS1. Files that were written over the originals were believed

**How it showed.** A copy of running nodes was put back with `cp -a`, and `table dump` exited 0 without a confirmed row.

**Found by** an independent tester (a model).

**Cause.** The file `origin` was made anew only at a start, so a copy from the same run still fitted it.

**Fix.** It is also made anew when the log falls quiet, each second while it does not, and at a stop.

**Test.** `copied_files:put-back-in-place` and `only-node-put-back-in-place`.

**Cost.** A small file, never synced, up to five times a second. A copy still fits if the node was killed within about a second of its first write after the copy.
