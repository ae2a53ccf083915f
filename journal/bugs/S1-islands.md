# S1. Nodes that shared places only with each other never caught up on the map

**How it showed.** Three such nodes missed a change. Long after the fault had ended, they confirmed a write for a lost place, and accepted a revoked token.

An independent review of large clusters reported this bug before the round of fixes.

**The cause.** A new map was announced once, and only a region without a replica of the metadata group polled for one.

**The fix.** A node polls that group's replicas every 2 s, unless one of its living neighbours is such a replica or has a lower number. So every set of connected nodes has one that polls. Every node also asks
as soon as it starts, and its gateway holds commands for up to 2.5 s until it has the answer.

**The test.** `nodes_that_share_places_only_with_each_other_catch_up_after_a_partition`, in `sim/src/regressions/old_maps.rs`.

**The cost.** One small packet every 2 s from each node that polls, and one ping of the metadata group at each start. Nodes that are cut off from that group still serve their places.
