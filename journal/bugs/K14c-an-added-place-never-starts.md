# K14c: an added place never starts

One of 13,945 seeds stalls: `waypoint-sim trace 6001035 --frenzy --member-changes --replacements`.

Place 2 is added at 1.88 s, while n3 is down. n3 starts at 2.12 s, and it and n1 lose power at 2.28 s. At the end their logs of the place are still empty, three nodes each have a replica in recovery, and the other places have letters that are not settled. The place never committed anything, so nothing is lost.

The cause has not been traced. The seed passed at 25c6816d. Since then, `Node::lost_by` takes the watermark's position for a blank replica that is no founder, which is either the cause or only shifted the seed. Start there.
