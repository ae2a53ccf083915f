# K6b. Cut links could still stall a move, or a group in its joint stage, for good.

**How it showed.** The simulator's lasting cuts may now part a replica from both others. Surveys with `--lasting-cuts --overlapping-commands` and `--frenzy` then found five stalls. The first two need only one cut among the replicas.

**The causes and the fixes.**

1. In the joint stage, a leader lost its quorum and stepped down, while a voter that the others needed still heard it. That voter refused every pre-vote, because a leader says that it has stepped down only
   by its own pre-vote, and one without a quorum sent none. It now sends one in the joint stage. This stalled the metadata group too, so nobody could cancel the move.
2. The leader could not get a snapshot to the newcomer, and the only replica that could was given no leadership, because it missed another member. The move was cancelled and begun again for ever.
   A leader whose newcomer has stalled for 10 s now hands over to such a replica too.
3. A replica that had restarted and was cut off from both others could never recover, and its slot could move only once it had. A leaving replica of three now needs only the other two to be sound,
   as a dead one does. Safety comes from the barriers, as before.
4. A leader that heard only one follower, and could not get entries to it, never resigned, because it did not count the other follower towards a quorum without it. It now takes the first one's word for that.
5. A leader that had committed nothing in its term could not hand over, and did not resign because the others needed its vote. It now resigns if another replica is fit to lead.
   That was not enough, as `a_leader_that_has_committed_nothing_makes_way_although_its_vote_is_needed` in `replica/tests/membership.rs` showed. The newcomer was not told of the resignation, so it refused
   its vote to the other replica. And the one that had resigned cut its own rest short when it granted a pre-vote, and was elected again. Both are fixed.

**The tests.** In `sim/src/regressions/stalls.rs`: `a_leader_resigns_if_it_cannot_fill_one_follower_and_does_not_hear_the_other`,
`a_leader_that_has_stepped_down_in_the_joint_stage_is_not_waited_for`, `a_replica_moves_although_the_only_leader_that_can_fill_the_newcomer_misses_a_member`
and `a_replica_that_has_restarted_and_is_cut_off_from_both_others_can_be_moved`.

**The limit.** A place's entries take no detour, so a replica that is cut off from both others is as good as dead to its place. The simulator mends one of the two links if the other two restart before they
have excluded it. A run fails as K6d if such a replica, which has yet to recover, holds up a move. With such cuts and changes, one seed in a few hundred had a leader that never handed over to the replica that reached both
others. Its cause was not found, and the seed no longer shows it.

**A later survey with those cuts and with member changes** stalled in 6 of 1,200 seeds.

- In two, the old replica was excluded but still reached the coordinator, and the newcomer had yet to recover in the joint stage. The other two ignore it there, so it never could. Such a move is now cancelled
  and begun again. The test is `a_replica_that_is_cut_off_from_both_others_moves_although_the_newcomer_restarts`.
- In three, the newcomer had taken the slot before it was filled. It heard both others, but a lane was cut, and it was replaced only if it said that it heard neither.
  The leader now reports its lack of progress in the last stage too, and the slot moves on. If that move is cancelled as well, another begins in the same edit, because the map would otherwise
  forget that the slot has to move. [K6c](K6c-two-more-stalled-moves.md) lifts the limit of a minute that this had at first.
  The tests are `a_dead_replica_is_replaced_elsewhere_if_no_snapshot_reaches_the_first_newcomer`, which was expected to fail, and the one after it.
- In one, a move was cancelled and begun again beside several cuts. Its cause was not found.

**The cost.** A few more pre-votes during a move with a cut link. A newcomer that has its slot, and shows no progress for 15 s, is given up for another node.
