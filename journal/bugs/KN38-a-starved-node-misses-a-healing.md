# KN38. A node that was short of CPU did not notice a healing

**How it showed.** The fault harness found it. On a very busy machine, hops stayed in doubt for 11 and 23 s after a healing, against the promised 10 ([242](../decisions/242-failures-now-and-then.md)).

**The cause.** A node whose ticks are late stretches its timeouts, by up to 16 times. It then retries a hop only every 32 s. The router should make that retry come sooner, by searching for the destination's leader.
But it searched only for places to which something had been sent in the last 3 s, and that time was not stretched. So between two retries nobody looked. Its own pauses also grew to 12.8 s,
and an answer from the same leader in the same term prompted no retry.

We found this by reading, and then reproduced it: up to 21 s in the simulator, and 12 and 18 s with real processes that were paused for four fifths of the time.
We did not trace the harness's own failed runs, so they may have had other causes too. Two new runs of the harness with too little CPU held, even without the fix.

**The fix.** The 3 s are stretched like the retries. A search's backoff is no longer multiplied by the slowdown. From a slowdown of 4, a leader that leaves a search unanswered is taken to have missed what it was sent.
Clients' commands use the same router. The longest wait in the same scripts is now 2.5 s in the simulator, and 0.3 s with real processes.

**The tests.** `sim/src/regressions/starved.rs`, and `starved:hop-after-an-outage`.

**The cost.** A starved node asks the replicas of a silent place who leads, every 1.6 s at the greatest slowdown. A node with enough CPU does as before.

**What remains.** A starved node still takes longer to notice a silent failure, to repeat an election, and to find a detour.
