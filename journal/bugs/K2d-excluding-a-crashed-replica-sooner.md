# K2d. A restart within two seconds of another node's crash stalled their places.

**How it showed.** One node's process was killed, and a second node restarted a second later. Their places waited for the first. So did a planned restart just after a power cut.

Who found it was not recorded.

**The cause.** The other two replicas waited 1.5 s before they excluded a dead one, whatever they knew of it.

**The fix.** That wait protects a node that is only paused or cut off ([K2c](K2c-a-death-during-an-exclusion.md)). It is now 0.3 s if the node's machine refuses connections, since that node must recover
from both in any case. A node that is asked to stop, and has missed a peer for 0.3 s, delays its stop until that peer is back or excluded.
Only the timing has changed, and safety depends on none of it.

**What remains.** A crash and restart before the exclusion still has to wait. `a_place_serves_after_a_crash_and_restart_just_after_a_power_cut` shows that, and is expected to fail.

**A stall that the first fix caused.** At first, a node that was asked to stop had a silent peer excluded after 0.3 s. A pause of one second beside a planned stop then stalled the place until the stopped node
returned. It now waits the usual time instead. The test is `a_place_serves_when_a_node_is_stopped_during_a_short_pause_of_another`. If the peer returns only after over two seconds, the stall remains, as K2c.

**The tests.** `a_place_serves_after_a_restart_just_after_a_crash` and `a_place_serves_after_a_planned_restart_just_after_a_power_cut` in `sim/src/regressions/stalls.rs`.

**The cost.** A planned stop can take 1.5 s longer, within its limit of 3 s. Even a quick restart now makes about four small writes for each group at each survivor. A firewall that rejects connections looks like a crash, so K2c's window opens after half a second there.
