# R6. `status --wait-healthy` returned while an emptied node held nothing

**How it showed.** A node with an empty disk and an old map, in which it had no replicas, reported `recovering` 0.

An independent review of replication reported this bug before the round of fixes.

**The cause.** The count covered only the replicas in the node's own map.

**The fix.** `recovering` is at least 1 from a start until the map is confirmed (`node/src/freshness.rs`), and `/readyz` uses the same count. A node that has no real map yet gives no status at all.

**The test.** `a_node_whose_old_map_gives_it_no_replicas_counts_as_recovering`, in `sim/src/regressions/old_maps.rs`. The simulator no longer excuses a node that does not know its slots.

**The cost.** While the metadata group is down, a restarted node counts as recovering for 2 s. One without replicas does so until that group is back.
