# EC1. A burst of work stopped a cluster of 600 nodes

**Who found it.** An independent tester (a model), on borrowed machines ([decision 1200](../decisions/1200-six-hundred-nodes.md)).

**How it showed.** 600 nodes were making 40,000 hops/s. A second batch of 20,000 launches began, each with three children. Within 3 s the rate fell to about 100 hops/s, with no fault.
`status` said that no node answered. If the launches succeeded, the cluster eased about 100 s after every client had been killed. If they failed, it did not: not in 150 s without clients, nor after a restart of every node.
The silent loss of one zone in three did the same less deeply, at 3,000 to 11,000 hops/s. Overload is promised to cost only waiting, and the loss of a zone to stop nothing.

**The cause.** A node searches for a detour to each destination that stays late for 675 ms. That pinged up to 21 paths, nearly all over links that the grid does not use, in both directions.
Nothing bounded the searches, and the transport closes connections beyond 160. So the cluster opened about 55,000 TLS connections a second, which took all its CPU and kept every answer late.
We infer that the checks of paths for repeated hints ([CD1](CD1-a-cancellation-takes-no-way-round-a-cut-link.md)) fed it for as long as failed launches had children.

**The fix.** Above 48 nodes, a search first tries only links that are open anyway: a neighbour of one end, and the relay between it and the other. Paths that need new links come next, for one destination every 2 s (`node/src/net/overlay/thrift.rs`).
Both batches then ended within 30 s, with every row right, and the machines opened hardly more connections than usual.
On other machines the failing batch took 71 s, and the night fell to 8,000 hops/s before it recovered by itself. That looked like [EC3](EC3-a-backlog-slows-the-busiest-depot.md), but we did not count connections there.

**The test.** `searches_for_a_whole_large_cluster_open_few_connections` in `node/src/net/overlay/tests.rs`. Two tests beside it check that detours are still found.

**What it cost.** A detour may cross three links where it crossed two. One between two nodes that have both lost their links is found up to 0.8 s later, or later still if the ration is spent.
With four of 600 simulated nodes half cut off, the slowest hop took 2.0 s, or 3.6 s with 300 KiB. Clusters of up to 48 nodes are unchanged, and so are those whose regions are all that small, which we did not try.
