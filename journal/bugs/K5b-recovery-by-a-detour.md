# K5b. A replica never recovered if its only way to a peer was a detour whose control lane was cut.

**How it showed.** A survey with `--lasting-cuts --overlapping-commands` found a move that was cancelled and begun again for ever. The newcomer never had the answer of one peer.

**The cause.** A detour is tested in the normal lane. But the nodes on the way passed the messages of a recovery on in the control lane, which suits only a path through the group's own members.

**The fix.** What takes a detour stays in the normal lane.

**The test.** `the_answers_of_a_recovery_keep_to_the_lane_in_which_their_detour_works` in `sim/src/regressions/stalls.rs`.

**The cost.** Such a message may wait behind other traffic in that lane.
