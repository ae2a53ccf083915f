# S2. One cut link at the coordinator stopped the repair of a dead node's places.

**How it showed.** With one link cut, between the coordinator and a healthy neighbour of a dead node, that node's replicas were not rebuilt.

An independent review of large clusters reported this bug before the round of fixes.

**The cause.** The survey repeated its question without starting a search for a detour.

**The fix.** The coordinator asks again each node that has not reported, and tests the path to it.

**The tests.** `a_dead_node_is_replaced_although_the_coordinator_cannot_reach_a_neighbour_of_it` in `sim/src/regressions/stalls.rs`, and the two cases `scale:repair-beside-a-cut-link`.

**The cost.** A few pings every few seconds for each dead node, while a survey runs.
