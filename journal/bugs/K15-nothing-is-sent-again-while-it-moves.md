# K15. Code and forwarded commands were sent many times over a slow link.

**How it showed.** With links of 10 Mbit/s, a program of 4 MB cost 20 to 36 MB on three nodes, where 8 would do.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**The cause.** Fixed timers decided that an item was lost.

**The fix.** The transport reports a packet whose bytes are still arriving, and the receiver tells the sender. While a link is moving, a retry waits until marks that follow the item through its lanes have come back
(`net/flows.rs`). A large command is then followed by a probe, and is sent again only if the leader does not have it.

**The tests.** `a_large_command_crosses_a_slow_link_once_and_unseats_no_leader` in `sim/src/regressions/stalls.rs`, and the case `known:code-over-slow-links`, which now sends 8 MB.

**The cost.** The protocol has four new messages. A large command that really was lost takes one more round trip.
