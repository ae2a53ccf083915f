# R4b. The first machine of a cluster that grew from one confirmed writes alone after it was restored whole

**How it showed.** Its data, `cluster.json` and watermark all went back to before the growth, and its peers could not reach it. Commands that knew of three nodes believed it, and what it confirmed was later set aside.

**The cause.** Nothing on the machine differs from a true cluster of one ([R4](R4-first-node.md)). But its clients know better, and nobody asked them.

**The fix.** Both clients send the number of nodes in their map, in the header `Waypoint-Nodes`. A node that takes itself for the only one answers `unavailable` if there are more, so the client turns to the others.
The node does not halt, because an owner must not be able to stop it.

**The test.** The case `replication:whole-first-machine-restored`.

**The cost, and what is left.** One more header. A client that knows only of the first node, or sends no such header, is still served: the case `replication:whole-first-machine-and-an-old-client` is expected to fail.
Only a flag at every start of a lone node, or a ban on growth from one, would close that, and either would break what works today.
