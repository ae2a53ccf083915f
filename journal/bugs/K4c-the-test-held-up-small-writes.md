# K4c. The test for lost large packets stalled small writes that would have got through.

**How it showed.** With real processes, every link lost large packets, and the leader was paused for 1.2 s. Small writes then waited for 16 s in all. Before the fix for
[K4b](K4b-a-leader-out-of-reach.md) they had waited for 0.7 s.

Who found it was not recorded.

**The cause.** The padded pings went in the normal lane, which carries the appends. A packet that is lost holds up its connection until TCP gives up. So the senders asked again who leads, and that led to more pings.
The simulator did not show this, because there a lost packet held up nothing.

**The fix.** Those pings and their answers go in the bulk lane. In three runs the writes waited for 0.7 s again.

**The test.** `small_writes_do_not_wait_for_the_test_of_links_that_lose_large_packets` in `sim/src/regressions/stalls.rs`, in which a lost packet holds up its lane.

**The cost.** A node that is being asked who leads keeps a bulk connection to one follower. It also hands over its leaderships if only that lane is cut to all the followers.
