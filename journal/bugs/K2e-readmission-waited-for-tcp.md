# K2e. A node that died up to two seconds after a cut had ended stalled its places.

**How it showed.** X was cut off for some seconds, the network was mended, and B was killed a moment later. The places of A, B and X waited for B, as in
[K2c](K2c-a-death-during-an-exclusion.md). With packets dropped for 2 to 9 s, and a death 0.4 s after the mending, five tries of eight stalled.

Who found it was not recorded.

**The cause.** X is readmitted once its control lanes work again, and they were slow to. TCP doubles the pause between retransmissions, and gave up only after 5 s. It repeats
a lost SYN after a second, and a dial that had failed was followed by a pause of up to another second.

**The fix.** A control connection is given up after 2 s without an acknowledgement, which is when the peer counts as dead in any case. Once a control lane has worked, it is
dialled every 150 ms, beside a first attempt that goes on in case the link is only slow. Any lane that is being dialled also tries again as soon as the peer dials it.

**The test.** `a_dial_does_not_wait_for_the_kernel_to_repeat_a_lost_syn` in `server/src/transport/tests/failures.rs`. With real processes, none of 24 tries now stalled: eight each after
dropped packets, after reset connections and after a pause. Of 16 more on a very busy machine, one did, after a cut of 2.3 s that ended just before its connections were given up.
So about half a second remains. That measures a time, so it is not among the cases.

**The cost.** A node sends about seven SYNs a second to each neighbour that is down.
