# KN5. A lone node started in silence after its disk had dropped synced writes

**How it showed.** After a power cut on a disk that ignores flushes, the only node served without a confirmed row, although its watermark was on a sound disk.

**Found by** a review (by a model).

**Cause.** The watermark was written for every commit, but not synced, so the same cut put it back too.

**Fix.** A node that has a place's only copy syncs the watermark before it confirms, if that is on another file system. This follows the current map, so it also covers a node that once had a peer. On the same disk a sync would be dropped with the log's, and all that is left is a true earlier state, so no fix is possible there. Two partitions of one disk are no better. If the other file system takes over 500 ms, the node confirms without it, and is unprotected meanwhile.

**Test.** `write_caches:lone-node-on-a-lying-disk`. `write_caches:control-without-flushes` shows the loss with one disk.

**Cost.** Each commit of such a node waits for a second sync. We did not measure it.
