# K6d. Some changes of members wait until a broken link is mended (also K6e).

**These are open.** They lose nothing, but a broken link should not stop a change. Each has a test at the end of `sim/src/regressions/stalls.rs` that is expected to fail.

**K6d: `node remove` waits for another replica.** A move begins only if the replicas that stay have recovered and know the place's configuration. One that has restarted and is cut off from both others never
recovers. One whose links all lose large packets never gets a map of more than a few places. Neither is replaced, because both still report to the coordinator. The places go on serving.
To move a slot beside such a replica, the other two would have to keep its exclusion across the move. We did not try that.

**K6e: the metadata group waits in its joint stage.** There it needs a quorum of the old members and one of the new. Any other group's move would be cancelled, but this one's can be only by the group itself.

- One old member dies, and the link between the newcomer and the member that stays is cut. Often the leaving member leads, and ends the move. If its log is the shorter, neither can be elected.
- The group is growing from one replica to two, and the link between them is cut. Both may reach a third node, but entries take no detour.

The simulator keeps such cuts, and mends one only when the group has been in one joint stage for 20 s with no member to spare.

A group of one also stalls before that stage, if its replica restarts while the link to the learner is cut. A replica that hears none of its peers asks none of them, even if there is a detour
(`ask_peers`). Asking anyway has not been tried. The simulator does not mend that link, so about one seed in 200 fails
with `--lasting-cuts --member-changes`.

**What is not a bug.** A small edit of the map shares a lane with the large entries of other groups. In the simulator it waited 93 s behind 3 MB on a link of 256 kbit/s, and was confirmed as soon as those had crossed.
