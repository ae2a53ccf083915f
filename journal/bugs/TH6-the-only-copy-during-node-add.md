# TH6. `node add` on a lone node with one bad bit set the only copy aside.

**How it showed.** Every place halted, the sound ones too.

**Found by** an independent tester (a model).

**Cause.** A member that had yet to get its first copy counted as having one.

**Fix.** In a running node, only members that have recovered count. I first used that rule at a start too, and a grown cluster's first node then refused to repair itself (`disks:grown-from-one`), because `cluster.json` still had the others as newcomers. So a start in the middle of the first `node add` can still set the only copy aside.

**Test.** `damage:only-copy-while-a-node-is-added`.

**Cost.** None.
