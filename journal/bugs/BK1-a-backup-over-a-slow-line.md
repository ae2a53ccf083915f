# BK1. A backup over a slow line never ends

**How it showed.** At 1 MB/s, a place of 85 MB was begun again for ever.

**Found by** an independent tester (a model).

**Cause.** The command waited over a minute for room among the parts that it was sending. A node drops a copy that is unread for that long.

**Fix.** While it waits for the store, the command reads its latest piece again every 10 s. That works with nodes of older releases too, and a node still frees a copy that its reader has left. The store's connections also keep only 32 KiB unsent in the kernel, so that a line which is still draining a large buffer is not taken for silent.

**Test.** `buckets::a_slow_line_makes_nothing_begin_again_and_is_named_if_time_runs_out`, on SeaweedFS.

**Cost.** One more piece of 1 MiB from each node every 10 s, only while the store holds the command up.
