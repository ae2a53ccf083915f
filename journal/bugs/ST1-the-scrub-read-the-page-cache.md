# ST1. The check for damage read the page cache.

**How it showed.** One bit was flipped beneath the file system of each of three nodes in turn. None noticed, and after a reboot all three set their data aside.

**Found by** an independent tester (a model).

**Cause.** The check read through the cache, and evicted only files that nobody had read. Nothing checked an idle log, the manifest or `identity.json`, although damage to each costs a node all its data at its next start.

**Fix.** All four are read with `O_DIRECT`, or after emptying the cache where that is refused. The log's check requires exactly the frames that a start would, runs on a thread of its own, and leaves out segments that are under 10 s old. A node restarts itself after damage to its log, as it did for its store, and writes a damaged identity again.

**Test.** `damage:rows`, `damage:manifest`, `damage:log` and `damage:identity`.

**Cost.** An idle node now reads its disk, at up to about 10 MB/s.
