# K2d. A restart within two seconds of another node's crash stalled their places.

**How it showed.** One node's process was killed, and a second node restarted a second later. Their places waited for the first. So did a planned restart just after a power cut.

**The cause.** The other two replicas waited 1.5 s before they excluded a dead one, whatever they knew of it.

**The fix.** That wait protects a node that is only paused or cut off ([K2c](K2c-a-death-during-an-exclusion.md)). It is now 0.3 s if the node's machine refuses connections, since that node must recover
from both in any case. It is also 0.3 s at a node that has been asked to stop, which is sure to come back while the silent one is not. That node delays its stop until the exclusion is agreed.
Only the timing has changed, and safety depends on none of it.

**What remains.** A crash and restart before the exclusion still has to wait. `a_place_serves_after_a_crash_and_restart_just_after_a_power_cut` shows that, and is expected to fail.

**The tests.** `a_place_serves_after_a_restart_just_after_a_crash` and `a_place_serves_after_a_planned_restart_just_after_a_power_cut` in `sim/src/regressions/stalls.rs`.

**The cost.** Even a quick restart now makes about four small writes for each group at each survivor. A firewall that rejects connections looks like a crash, so K2c's window opens after half a second there.
