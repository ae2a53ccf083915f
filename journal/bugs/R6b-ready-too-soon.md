# R6b. `/readyz` succeeded at a restarted node while a peer was down, or while a peer was being readmitted

**How it showed.** With one node dead and excluded, a second one restarted and said `ok`. A rolling restart that goes by that probe then stopped the third.

Who found it was not recorded.

**The cause.** The probe looked only at recovery. That used to need every peer, and since [K2](K2-excluding-a-silent-replica.md) it does not.

**The fix.** A node becomes ready only once it has been recovered with all its neighbours up, and it is not ready while it readmits one. It stays ready if a neighbour dies later. That neighbour fails its own probe,
and in a cluster of three a load balancer would otherwise have no node left after a single death.

That is deliberate, and is the one way in which `/readyz` falls short of "safe to stop another node". No probe of one node could say that: two other nodes may share a place of which it knows nothing.
A rolling restart that requires the probe of *every* node is held up by the dead one.

**The test.** `a_node_that_restarts_beside_a_dead_one_is_not_ready_until_that_is_back`, in `crates/sim/src/regressions/old_disks.rs`.

**The cost.** Two more fields in a node's metrics. A node that restarts beside a dead one serves, but a load balancer leaves it out until that one is back, replaced or removed.
