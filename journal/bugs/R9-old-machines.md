# R9. Old machines that started again passed for the cluster

**How it showed.** A cluster moved to new machines. The three old ones were started with empty disks and the first `cluster.json`, and confirmed writes.

An independent review of replication reported this bug before the round of fixes.

**The cause.** An empty disk with the first map looked like a first start.

**The fix.** Their watermarks show that they have run before, so their groups halt (see [R3](R3-second-history.md)). A group that a watermark does not list counts as wholly lost, which matters here, because
a node gives up all its replicas before it leaves.

**The test.** `old_machines_that_start_again_with_empty_disks_found_no_cluster` in `crates/sim/src/regressions/reinstalls.rs`.

**The cost.** None beyond that of R3. Machines that are installed afresh from the first `cluster.json` cannot be told from a new cluster.
