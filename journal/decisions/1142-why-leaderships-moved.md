# 1142. Why leaderships moved

## The problem

The full night had about 13,700 elections, of which kills explain perhaps 6,000. The busiest depot moved 16 times.

We had suspected the balancer's measure of load. But in a steady night on four machines it moved about one place a second, and kept the nodes' shares of their CPU within a tenth of each other.
The logs showed something else: within 17 s, one node gave away over 100 places three times, and another once. The busiest depot moved five times.

## The causes

**Like disks become tight together.** A node gives up every place whose other two nodes' disks are not tight. The night fills all four disks to about that line, and logs and compactions take each back and forth across it.
This is inferred: the moves came as each node's free space passed 11 GB, which is where its account has that line, and the nodes reported `congested` from then on. We did not log the reason of those moves.

Now a node yields only if it has an eighth of its disk less room than both others, or is that far beyond the line. It is given no places from half of that on.
While it stays, its disk limits the place no more than it would as a follower's, so nothing is refused earlier than before (`replica/members.rs`).

**A node that has restarted welcomes any place back,** because it has never had to shed. So the busiest depot could go back a minute after a kill, to a cold cache, and a hundred other places then moved around it.
This was found by reading. A node's main place now goes back only once agents no longer queue there, or if its preferred leader would still be clearly less busy.

Unit tests show both rules. **Neither was measured in a full night.** In two windows of about a minute with them, no node yielded for its disk, and the balancer did not move the busiest depot. But we do not know that the disks were near the line then.

## Not built

The balance still goes by CPU. Agents often queue for seconds at one node whose share of its CPU is within the balancer's margin of 7%. Counting that queue might gain 3 or 4%, by our estimate.
But which node it is changes every few seconds, as hosts withhold cores and compactions begin, so it would chase noise. And windows on those machines differ by 10%, so we could not have told.
