# D15. A node whose reads hung was shown as down.

**How it showed.** `status` called the node `down` although its process ran. Its places failed over, and no other answer was wrong.

**The cause.** A quiet node reads its store on its own thread, so it could not say what was wrong.

**The fix.** The store notes since when its reads have waited for the disk (`engine/src/disk.rs`). `GET /v1/condition`, which `status` already sent to every silent node, looks at that without the node's thread.
[Entry 281](../decisions/281-deleting-ranges.md#reads-from-a-hung-disk) had considered only keeping that thread alive, which takes far more.

**The test.** The case `store:hung-reads`.

**What it cost.** Two short locks for each read that misses the page cache. The console, which asks only through peers, still calls such a node unreachable.
