# RA6. A paused replica makes later sleeps late.

One node was paused for 4 s, a second was killed, and the third restarted. Sleeps of 14 s then lasted 17.7 s.

**Found by** an independent tester (a model).

**Cause.** The paused node took a reading of the steady clock that had lain in its socket for new, and the restarted node took it from there. A new leader preferred any such reading to the hosts' uptimes.

**Fix.** A new leader takes the later of the two lower bounds. That alone could end a sleep early: an idle node is told no uptimes, so its reading of a neighbour's drifts, and a leader could send one record and die before it told its own.
So a node now tells its uptime before it *sends* Raft's messages, where it used to on receiving them, and the uptime counts 0.1 s less. That covers rates that differ by 1% for the 10 s between two tellings.

Two other rules were rejected by argument. A replica that never puts its clock back gains without limit if its host is fast. Using the uptime only while it is newer than the heard reading fails in this very case, since the stale reading looks newest.

**Test.** `sim/src/clocks.rs`: `a_follower_that_wakes_to_old_readings_makes_no_wait_late`, and `no_wait_ends_early_at_a_follower_whose_clock_is_fast_and_has_long_been_idle` for the drift.

**Cost.** In this case a sleep may still end 0.1 s late. Each Raft message that is sent costs one comparison, which each received one used to.
