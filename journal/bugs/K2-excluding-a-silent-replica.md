# K2. One dead node and one restart stalled a place for good, and could stop all repair.

**How it showed.** One node of a place was dead, and a second restarted. The place confirmed no write again, and the dead node's replica was never replaced.
If the two were in the metadata group, no replica of any place was replaced.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**The cause.** A restarted replica needs the answers of all its peers, because it may have promised any of them something that its disk has since lost.

**The fix.** Two replicas that have both missed the third for 1.5 s *exclude* it. Each stores that it takes Raft messages only from the other, and the other stores that it
vouches for that, once its own term and log cover all that was promised before. A restarted replica that is vouched for recovers without the third. It listens to the third again only
when the other has stored that it no longer vouches. `crates/node/src/exclusion.rs` has the protocol, and `replica/readmission.rs` the timing.

We first thought of committing a change of membership. That cannot go through the map, since the metadata group needs it too, and a replica with an old disk cannot trust its log.
An exclusion only drops messages, so Raft's quorums are unchanged. It lasts across epochs, so a restart in the middle of the dead node's replacement stalls nothing.

Our first version ignored only the third replica. After 4.5 million steps, a random walk of the model found a fourth member that led, committed an entry on one of the two and on the third,
and left the group. So a replica now listens to its ally alone, and to a learner.

**The tests.** `crates/model` runs the real `Exclusion` with `--exclusions`, among empty and old disks, delayed messages, moves and a forced removal. It has a new property, that two replicas
which vouch for each other can both restart and go on, and six flaws that it must find. `replica/tests/exclusion.rs` has transcripts, and `sim/src/regressions/stalls.rs` restarts both
survivors at every stage of a replacement in the metadata group. The cases are `known:restart-beside-a-dead-node` and `known:no-repair-while-the-map-stalls`.

**The cost.**

- If one of the two goes down during an exclusion, the place waits for it, although the third may have been only paused and has returned. No protocol can avoid that: the replica that remains would
  commit with the third, could lose its disk, and would then be vouched for wrongly.
- For the same reason, a node that is removed by force while it vouches counts as a bad disk until it has stopped for good or has heard of its removal.
- A restart within about two seconds of the third's death still has to wait for the third. [K2d](K2d-excluding-a-crashed-replica-sooner.md) shortens that.
- Each group of a node that is down for over 1.5 s makes about four small writes at each survivor. While one link between replicas is cut, its ends each send a small message every 2.4 s for each group.
- The log has a new kind of item, and the protocol a new message.
