# 48. The wide area, and one slow machine

**The problem.** Everything that paces a node was tuned where a commit takes a millisecond. `crates/sim/tests/wide.rs` lays twelve
nodes over three regions, with round trips of 20 ms inside and 70 ms across, and launches couriers of 4 KiB at a steady rate. A hop
cannot take less than 31.1 ms inside a region or 56.1 ms across, so it may take 46.7 or 84.2. The nodes saturate at a twentieth of the
usual count, so that a short trial gets there. Work takes no time in the simulator: these figures show waiting, not CPU.

All are the 99th percentile, for couriers whose homes and stops avoid the trouble. *Start* is from a launch to its first step.

| | near hop, ms | far hop, ms | start |
|---|---|---|---|
| nearly idle | 32.4 → 32.5 | 57.5 → 57.5 | 57 → 58 ms |
| 8,000 hops/s | 43.9 → 37.3 | 70.0 → 62.1 | **2.5 s** → 62 ms |
| a region cut off | **51.3** → 33.3 | 68.7 → 59.9 | **4.1 s** → 59 ms |
| one disk 40 ms slower | 42.6 → 36.7 | 68.3 → 61.7 | 67 → 62 ms |
| one link 1 s slower | 42.3 → 36.9 | 71.0 → 61.8 | **725** → 62 ms |
| one disk 1 s slower | not recorded → 36.6 | → 61.6 | → 62 ms |

## Hops

A place had four records under way at most. When they bunch, a change waits most of a commit before its own begins. Raising the number
would shrink the records of a busy place on a near network, where the bound is its group commit. So further records now follow 5 ms
apart, up to sixteen: nothing changes while commits take less than that.

A partner was replaced only if it took four times the usual, so one that took three times as long was waited for for ever. Each follower's
acknowledgements are now timed, in either role, and the roles change when the other is clearly quicker. The flow-control windows
(8 MiB a group) were never reached by small agents, and are unchanged. The changes were made together, so the table does not apportion them.

## Launches

Saturation was a head count of agents on offer, which is the rate times the time to a verdict: distance looked like load.

- *Learning each destination's least delay,* as TCP Vegas does, was not built. With hundreds of places a pair has few samples, and under
  overload all are high, so the signal would fade just when it is needed.
- **An offer counts once it has waited 150 ms,** in a cluster with regions. That is a target for queueing delay, in the manner of CoDel.
  The throttle doubles no faster than that, since it would otherwise double seven times before any queue could show.

Towards a region that is cut off, each agent counted for its first two seconds, and new ones kept coming. Silence is now remembered of the
place, so later agents never count.

A slow depot is harder, because from outside it looks like the busiest one, for which holding launches back is right (journal 42).
Forgiving the worst destination would let agents pile up before every hub. So the destination says which it is: a node is *impaired* if its
commits take over twice its neighbours' while it has little to do, or clearly less than they. Its verdicts say so, and agents bound for it
count a thirty-second. A slow node that is as busy as its neighbours holds launches back until it no longer is.

## Wrong guesses

- An average of 32 commits is far too slow when each takes two seconds: starts took 2.0 s. With the commit timed only at its end, and
  the verdict marked when it was decided, they took 1.3 s. Now a commit is counted while it stalls, and the verdict is marked as it leaves.
- I meant a slow node to get its own place back. After a failover from a slow link, starts then stayed at 470 ms. They fell to 62 once a
  busy place stayed with the quick replica until its first was quick again.

## Also

About 125 large agents that never ended kept a node congested, and so refused every launch there for good. A congested place now lets one in
as often as a saturated home lets one out. And a client's window filled with launches for homes that it could not reach, and then
read no more. Those now wait outside the window, up to sixteen times its count.

On one machine, the night of 16 nodes at 4 KiB ran at 190,500 and 151,001 hops/s, against 185,579 and 165,580 before, in alternate runs of 8 s
beside other work, at 109 to 112 µs of CPU a hop in all four. Overloaded with 60,000 agents in flight, it ran at 100, 136, 184 and 194 thousand,
against 112, 161 and 185 before. The two slowest of the new runs had hops of 2.5 and 4.8 s in their tails, against 1.2 s at most before.
The machine was too busy to tell noise from a cause. One suspect is a node that stalls, takes itself for impaired, and so lets launches go on.
On a machine that ran nothing else it did not recur: three such nights at `dd479e6` ran at 165 to 167 thousand, with no hop over 0.47 s.

**Not shown.** The slow disk and link add delay; neither has its bandwidth capped. An election may still choose a slow replica. A home whose
queue fills with 16,384 launches that start in a cut region takes no others.
