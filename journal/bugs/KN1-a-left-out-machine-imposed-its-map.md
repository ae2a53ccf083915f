# KN1. A left-out machine erased a place and revived a token

**How it showed.** Three machines were put back to copies, and went on. A fourth, which had been added later, then started. A place and a revocation that were confirmed in between vanished.

**Found by** an independent tester (a model).

**Cause.** A node adopted any map with a higher version. The first release had refused such a map by its milestones, which [went with the new founding](../decisions/131-founding.md).

**Fix.** Maps of format 14 have [milestones again](../decisions/600-milestones-again.md), with fewer gaps than before. Copied files also [halt](KN6-copied-disks-were-believed.md) until the operator accepts the loss.

**Test.** The four scripts are back in `crates/sim/src/regressions/restores.rs`, and the one that was expected to fail holds. The cases `old_disks:left-out-machine`, `later-node-after-copies`, `later-node-after-images`, `node-added-again-after-images` and `later-node-before-any-edit`.

**Cost.** An encoded map grows by up to about 2 KB, and 8 bytes for each added node. A node with a very old map that hears only from strangers may adopt theirs 3 to 6 s later. One script in `regressions/removals.rs` made a map by hand, and now takes the real one, since an edit has a random author.
