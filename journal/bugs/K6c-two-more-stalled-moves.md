# K6c. A move could still stall beside cut links, and `node remove` did not always say what it waited for.

**How it showed, and the causes.**

1. A survey found a move that never ended. The leader missed both the newcomer and the only replica that reached it, so the leadership had to go by way of the third. But a leader
   told the others only of the newcomer, whom the third did not hear either.
2. A slot left a newcomer that could not be filled only while the coordinator remembered the stall, which was for a minute and not across a change of coordinator
   ([K6b](K6b-moves-beside-cut-links.md)). After that the place had two copies until a link was mended.
3. `node remove` fell silent if no move could begin, as when another replica of the place has restarted and is cut off from both others.

Who found the second and the third was not recorded.

**The fix.** A leader tells of every member that it misses, and does not drop a transferee because that one misses another. When a move is cancelled, and the replica that it was to replace has yet to recover, the slot always goes on to
another node. The command says that it waits for the next move to begin, and what that needs.

**The tests.** `a_newcomer_is_filled_although_the_leader_misses_the_only_replica_that_reaches_it` in `replica/tests/membership.rs`, and `a_dead_replica_is_replaced_in_the_end_if_no_snapshot_reaches_five_newcomers`
in `sim/src/regressions/stalls.rs`. The message has no test.

**What the other stalled seeds were.** In two, the metadata group was in the joint stage, needed every member that was left, and had a cut link between two of them. One group was growing from
one replica to two, and the other had lost a node. Nobody can cancel such a move, and like any group without a spare member it waits for the link. That is [K6e](K6d-changes-that-wait-for-a-link.md).
The stalls of `--timed --overlapping-commands` that we traced were K2.

**The cost.** While no node can be filled, moves are tried for ever.
