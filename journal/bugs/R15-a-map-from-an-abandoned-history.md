# R15. A machine that was added after a backup replaced the restored cluster's map with its own

**How it showed.** A review of the operator's tools found it. Three nodes were backed up, a fourth was added, and the three were restored. The fourth then started with its old data, by itself or
because `node add` gave its name out again. Rows and a place that were confirmed after the restore vanished, and a revoked token worked again.

**The cause.** A node adopted any map with a higher version. Nothing tied a map to a history, and the abandoned history had made more edits.

**The fix.** A map lists its last 256 *milestones*, the edits that added a node or changed the places or the tokens (`map/src/lineage.rs`). Each has a random number of the process that made it. Two maps have parted
if they share a milestone, and one has passed the version of a later milestone of the other without having it.

- A node refuses such a map from a sender that was added after the parting, and logs `foreign_map`.
- A node does not start if its data and its `cluster.json` have parted, and it was added in each since.
- If such a node is already running, it sets its log aside once the true map overtakes its own. A review of the fix found that it used to join with its abandoned logs, which lost confirmed rows in 6 of 11 runs. None of 9 did afterwards.

A true map need not descend from a node's own, so the rule is narrow on purpose. After an accepted loss, a node may hold a map that the metadata group has forgotten. It therefore believes every node
that both histories share, and any node at all if the offered map shows the other shared ones as gone, leaving or down. That also covers a first machine that was restored alone ([R4](R4-first-node.md)). A metadata group that was founded again
is always believed ([R12](R12-forgotten-handover.md)). So is a map with no shared milestone, because machines that were installed afresh must learn that they are not a new cluster ([R3c](R3c-machines-installed-afresh.md)).

**The tests.** `crates/sim/src/regressions/restores.rs`, the unit tests in `lineage.rs`, and the cases `replication:later-node-starts-after-a-restore` and `replication:node-added-again-after-a-restore`.
Every run of the simulator now fails if a node refuses the map of one with a good disk, or takes its own data for a namesake's.

**The cost.** The map and `cluster.json` have one more field, of up to about 2.5 KB in the encoded map. So that file has format 4. Two reviews found that we had first left it at 3, so that an older file was called damaged. A node that was added again, and was given the earlier addition's `cluster.json`, needs the current file before its second start.

## What is left (R15b)

The abandoned map is still adopted in these cases:

- The restored cluster has not yet changed its nodes, places or tokens. Its map is then usually an ancestor of the abandoned one. The test for this is expected to fail, in `restores.rs`.
- The backup is from before the first such change, or the abandoned history made 256 or more of them.
- The abandoned history founded the metadata group again, or left at most one of the backup's nodes in use.
- The sender was a member at the time of the backup, and was not restored.
- One restored node has missed every such change since the restore, and hears from the later machine first. The others then believe it. A review of the fix showed this in 3 of 3 runs.
- A command that edits the map is sent to the later machine, which makes the edit to its own map. We saw signs of this in the simulator, and did not try it on real processes.

A later machine that is still running when `node add` gives its name out again has its map refused, but until it sets its log aside its other packets are taken for the new node's.

In the first case, a node sees just what it would see if it had been away while the cluster grew, and then it must believe the stranger. We considered asking the metadata group first. A node that gets no answer would still have to
believe the stranger in the end, and that is how things stand while restored machines boot one by one. Closing it needs a restore to be declared, which starts a new history, and that was not built.
[The procedure for a restore](../../docs/guides/backups.md) avoids all these cases.

**Closed since.** A restored cluster has [a new id and new certificates](../decisions/130-backups.md), so the milestones are gone. Putting back copies of every node's files is now outside the fault model.
