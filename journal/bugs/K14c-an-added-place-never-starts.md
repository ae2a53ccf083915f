# K14c: an added place never starts

One of 13,945 seeds stalls: `waypoint-sim trace 6001035 --frenzy --member-changes --replacements`.

Place 2 is added at 1.88 s, while n3 is down. n3 starts at 2.12 s, and it and n1 lose power at 2.28 s. At the end their logs of the place are still empty, three nodes each have a replica in recovery, and the other places have letters that are not settled. The place never committed anything, so nothing is lost.

The fault was in the simulator's disk. n1 had been emptied, and its slots had gone to other nodes, so it wrote to no log afterwards. The simulator replaced a watermark only when a log moved, so it kept the
one from before the loss. At its next start n1 found that loss again, drew a new disk id, and so was no founder any more. n3 had really lost its disk. With two lost disks the place halted, as it should.

A real host replaces the watermark at a run's first sync, whatever that holds. The simulator now does the same, and a test of `server/src/watermark.rs` pins it. The first suspect, `Node::lost_by`, was innocent.
