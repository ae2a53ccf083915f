# K4. A leader that lost large packets kept its place for ever, and committed nothing.

**How it showed.** After one write of 4 KB, a place whose leader could send only small packets confirmed no write again.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**The cause.** Only pings decided who was alive, and they still got through.

**The fix.** A leader times how long each follower has been behind with no sign of progress (`replica/progress.rs`). The signs are an acknowledgement, the follower's word that it is still decoding or syncing,
and its word that bytes are still arriving, which the transport now reports. After 5 s without a quorum that makes progress, the leader steps down and tells the others, who give it no leadership for a minute.
Its node fails `/readyz` meanwhile. The wait doubles each time, up to 40 s. A neighbour whose control lane alone is silent now counts as dead, which the simulator's cuts of a single lane showed to be needed.

**The tests.** `a_leader_that_loses_large_packets_gives_up_its_place_and_does_not_take_it_back` in `sim/src/regressions/stalls.rs`, and the case `known:leader-that-loses-large-packets`.
The simulator's lasting cuts may now cut a single lane between replicas.

**Two gaps, closed later.** A broken node that was its place's preferred leader got the place back after a minute, and the next large write waited again. The leader now asks it every minute for a
sample packet in each lane, of which one is large, and gives it the place only once they have arrived. And a slow transfer in one lane counted as progress in another that was cut. Progress is now reported
by lane. The tests are `a_leader_that_loses_large_packets_takes_its_place_back_only_once_it_is_mended` and `a_slow_transfer_in_one_lane_does_not_hide_that_another_is_cut`.

The case also failed now and then: the others went on waiting for a leader that had resigned, and elected it again. It now repeats its notice until its term ends.
The test is `a_leader_that_has_resigned_is_replaced_although_its_first_notices_are_lost` in `replica/tests/elections.rs`.

**The cost.** The protocol has new messages, and a flag in each envelope. The other replicas remember a resignation only until they restart, and a broken node may still win an election. It then resigns again.
