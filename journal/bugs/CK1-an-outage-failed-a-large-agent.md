# CK1. An outage of its place's largest node failed a correct agent.

**How it showed.** A step needed 800 MiB, which only one node of three could give. While that node was down for 45 s, the agent failed with `BudgetExceeded`. With the node up, it ended well.

**Found by** a review, as a contradiction between two documents, and then shown on real processes.

**Cause.** A leader that is too small for an agent waited 30 s for a larger one, whether or not the other nodes were up.

**Fix.** The 30 s begin again whenever one of the place's nodes is down.

What was left is [CK1b](CK1b-a-small-leader-kept-its-place.md).

**Test.** The case `mixed_hosts:large-host-down`, and `the_wait_for_a_larger_host_begins_when_every_node_is_back` in `transcripts/reports.rs`.

**Cost.** An agent that fits no node gets its report only once the absent node is back or replaced. That needs a budget above the default.
