# KN48. An idle node kept its log and its cache.

**How it showed.** `full_size_waves_do_not_grow_memory_or_disk` failed. It measures 15 s after each of five waves of work, and allows the fifth a tenth more than the second.

**Found by** that test.

**Cause.** There were five, which we found by listing the nodes' files every second.

- Checkpoints and elections began the log's wait of 8 s again, and the cache kept the blocks of deleted files ([482](../decisions/482-what-grew.md)).
- Any batch interrupted the log's shrinking, which then waited another 8 s. One log still had 27 MB.
- A log that shrank just before the last checkpoint kept up to 1.4 MB of dead entries.
- The shrunken log had 724 or 792 KiB, by the order in which its file had grown.
- The store kept 250 to 600 KiB after its purge.

**Fix.** The wait counts from the last record, and the cache is swept sooner. An interrupted shrinking goes on after half a second. A small log shrinks again after a late checkpoint, and its file grows once. For 15 s after a purge, each flush of a store of under 2 MiB is followed by another.

**Test.** That test, unchanged.

**Cost.** A few more small writes after work has ended.
