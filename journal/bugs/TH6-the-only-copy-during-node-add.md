# TH6. `node add` on a lone node with one bad bit set the only copy aside.

**How it showed.** Every place halted, the sound ones too.

**Found by** an independent tester (a model).

**Cause.** A member that had yet to get its first copy counted as having one.

**Fix.** Only members that have recovered count.

**Test.** `damage:only-copy-while-a-node-is-added`.

**Cost.** None.
