# R11. A restored node stalled a metadata group that had been founded again

**How it showed.** A node started from a disk that was older than any change to the map, and from a later `cluster.json`. No edit of the map ended after that.

An independent review of replication reported this bug before the round of fixes.

**The cause.** The first map was never stored. So the node paired its replica of the old group with the file's map, and took it for a replica of the new group.

**The fix.** A node stores the first map at its first start, so its replicas are always opened with the map that they match.

**The test.** `a_disk_from_before_any_edit_brings_no_replica_into_a_metadata_group_that_was_founded_again`, in `sim/src/regressions/old_maps.rs`.

**The cost.** One more write at the first start.
