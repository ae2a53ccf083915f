# A thousand nodes, and 160 cores

## The questions

1. Do 1,000 nodes hold 40,000 hops/s of the mix for ten minutes, through power cuts? [Twenty machines](330-replicas-follow-load.md) were bound by their links, each of which costs a core. So we take 64 of four cores.
2. What do 160 cores carry on the final code?

## A thousand nodes

These are single runs of 7bd7f413, built with the profile `quick`. Neither had a violation.

| | seconds of launching | hops/s | p99, ms | longest hop, s |
|---|--:|--:|--:|--:|
| 15 or 16 nodes on every machine, no faults | 70 | 29,900 | 3,459 | 25 |
| the first four nodes alone on theirs, and 11 power cuts | 600 | 39,851 | 81 | 4.6 |

In the first, the busiest depot's machine was full: its link took over a core, and its 15 other nodes about as much again. Spreading moved nothing, because it takes a node that prefers to lead only one place for that depot's own machine.
That node also spent time on compression. It had timed `connect` while it was starved, and taken near peers for distant ones. Round trips now come from the kernel.

In the second, each cut stopped a whole machine for about 5 s, and dropped its unsynced writes. Ten were drawn at random, and we added one at the busiest depot's. Launches kept to their schedule, so the rate includes the last agents' 2 s.

## 160 cores

**The goal of 400,000 hops/s is missed by about four times.** Twenty machines of eight cores made 111,600 hops/s of 4 KiB in a night of 45 s, and 92,300 in the next, of 30 s. That was 867cbbe1, with no violation.
The nodes used only about 35 of their 160 cores, and p99 was 0.9 and 1.6 s, so agents queued at a few places.

[Journal 330](330-replicas-follow-load.md) had 176,900 on other machines, where the busiest depot's link was the limit. This time the client's machine was also loading another cluster's tables.
We did not run both commits on the same machines, so we cannot rule out that the code has become slower.
