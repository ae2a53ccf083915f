# R8b. A revocation was confirmed before the nodes had synced it

**How it showed.** A node whose disk had just hung reported the new map. A change to the tokens is confirmed on such reports, so a power cut there, and the loss of the metadata group, could have undone it.

Who found it was not recorded.

**The cause.** A node's status gave the version of the map in its memory.

**The fix.** It gives the version that it has synced.

**The test.** `a_node_does_not_report_a_map_that_a_power_cut_would_take_from_it` in `crates/sim/src/regressions/old_maps.rs`.

**The cost.** `token create`, `token revoke` and `place retire` wait for one more sync.
