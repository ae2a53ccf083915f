# K6d. Some changes of members wait until a broken link is mended (also K6e).

**These are open.** They lose nothing, but a broken link should not stop a change. Each has a test at the end of `sim/src/regressions/stalls.rs` that is expected to fail.

The simulator's random seeds found K6e. Who found K6d was not recorded.

**K6d: `node remove` waits for another replica.** A move begins only if the replicas that stay have recovered and know the place's configuration. One that has restarted and is cut off from both others never
recovers. One whose links all lose large packets never gets a map of more than a few places. Neither is replaced, because both still report to the coordinator. The places go on serving.
To move a slot beside such a replica, the other two would have to keep its exclusion across the move. We did not try that.

**K6e: the metadata group waits in its joint stage.** There it needs a quorum of the old members and one of the new. Any other group's move would be cancelled, but this one's can be only by the group itself.

- One old member dies, and the link between the newcomer and the member that stays is cut. Often the leaving member leads, and ends the move. If its log is the shorter, neither can be elected.
- The group is growing from one replica to two, and the link between them is cut. Both may reach a third node, but entries take no detour.

We built a version in which the metadata group's Raft messages go through its other members, and by any detour, when their receiver is not heard. The first test then passed, and every other scenario did as before.
We did not keep it. A message that takes a path does not say for which incarnation it is meant, and two nodes that have never heard each other cannot say. A late vote could then count for a node that has
restarted with an old disk. That is the flaw `NoNonce` of `crates/model`, which gives a term two leaders. The second test still failed, because a leader steps down unless it hears a quorum directly.
Both would need a new exchange between the two ends.

**The part of K6e that is fixed.** A group of one also stalled before that stage, if its replica restarted while the link to the learner was cut. It needs the learner's answer, but a replica that heard none of its peers
asked none of them. And a search tried only the neighbours of the two ends as detours, of which a cluster that is growing from one node has none. A group's only voter now always asks, and such a search tries any
other nodes. Seed 21002128 of `--lasting-cuts --member-changes` showed it, and the test is `a_cluster_of_one_that_cannot_reach_its_first_newcomer_serves_after_a_restart`. It costs a few small messages while the learner is silent.

**What is not a bug.** A small edit of the map shares a lane with the large entries of other groups. In the simulator it waited 93 s behind 3 MB on a link of 256 kbit/s, and was confirmed as soon as those had crossed.
