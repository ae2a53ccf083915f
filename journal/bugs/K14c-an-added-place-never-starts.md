# K14c: an added place never starts

One of 13,945 seeds stalled: `waypoint-sim trace 6001035 --frenzy --member-changes --replacements`.

Place 2 is added at 1.88 s, while n3 is down. n3 starts at 2.12 s, and it and n1 lose power at 2.28 s. At the end their logs of the place are still empty, three nodes each have a replica in recovery, and the other places have letters that are not settled. The place never committed anything, so nothing is lost.

The simulator was wrong. n1 had been wiped at 0.45 s, had lost its replicas meanwhile, and had recovered by 1.86 s. A real host replaces its watermark at the first sync
after a start. The simulated disk did so only when a write moved a log, and n1 had no log. So after the power cut n1 found its old loss again, and ceased to be a founder.
n3 really had a bad disk, so the place saw two, and rightly halted.

The simulated disk now replaces the watermark as the host does. Our first guess, a change to `Node::lost_by`, had only shifted the seed.
