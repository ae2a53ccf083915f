# KN6 and TC3. Copied disks lost a row, and nothing halted

**How it showed.** Two of three machines were put back to copies of their files, and `table dump` exited 0 without a confirmed row. So did a lone node whose map had once listed a second.

**Found by** an independent tester (a model).

**Cause.** The node saw that its data and watermark were copies, but dropped that fact if its map had ever listed a peer.

**Fix.** The fact is kept, so each replica counts as having lost entries, and the usual rule halts a group in which most have. A bookmark that the disk has reached overrules it, so files that were just moved on a running machine serve.

We considered letting a group serve if all its copies agree. Three copies from one moment do agree, and have lost the most, so we did not.

**Test.** `old_disks:two-copies`, `copy-of-a-node-that-had-a-peer` and `moved-files-serve`.

**Cost.** If most of a place's nodes are copied at once, with their watermarks, to the same paths on other machines, it needs `place accept-loss`. That looks exactly like a restore. The case `clients:description-newer-than-a-restored-cluster` needs a cluster that serves the past, so it now puts back the original files, as an image would.
