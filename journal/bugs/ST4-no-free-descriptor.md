# ST4. With no free file descriptor, the store stopped the node and blamed the disk.

**How it showed.** All three nodes exited within 6 s of their limit being lowered.

**Found by** an independent tester (a model).

**Cause.** Only the log waited for a descriptor.

**Fix.** The log's `patiently` moved to the engine, and opens the store's files too.

**Test.** `damage:no-free-descriptor`.

**Cost.** None.
