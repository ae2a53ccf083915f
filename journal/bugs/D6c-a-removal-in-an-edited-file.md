# D6c. A `cluster.json` that was edited to show a removal removed that node

**How it showed.** A node started with an empty disk and a file in which a sound peer was marked as removed, with the checksum made right. The peer left the cluster for good, and their places halted.

Who found it was not recorded.

**The cause.** A node that still runs on the map in its file told that peer that it had been removed, and the peer believed it.

**The fix.** A node says so only if a real map or a peer has told it.

**The test.** `a_description_that_was_edited_to_show_a_removal_removes_nobody`, in `crates/sim/src/regressions/old_maps.rs`.

**The cost.** None.
