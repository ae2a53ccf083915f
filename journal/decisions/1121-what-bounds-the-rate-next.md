# 1121. What bounds the rate once workers have cores

## The problem

With [a core for each worker](1120-a-core-for-each-worker.md), 1.1 to 1.5 of a machine's 8 cores were still idle. Samples of the main pool, every 10 ms, showed its queue empty 30 to 45% of the time, where it had been 27 to 33%.
Each node then had 1,300 to 1,500 agents under way, by its own count. The floor of its limit is 1,408. Beside clerks the limit stays at its floor, because commits of 15 to 25 ms count as late.

## The options

The method is that of 1120, with turns of 6 s, or 2 s in the last window. Times are the p99 at all places, as the nodes timed it.

| workers | floor | hops/s | µs a hop | under way | reads, ms | writes, ms |
|---|--:|--:|--:|--:|--:|--:|
| bound, niceness 10; 3 or 4 turns | 1,408 | 18,000 | 1,071 | 1,516 | 39 | 106 |
| | 2,800 | 22,100 | 1,011 | 2,151 | 34 | 130 |
| | 5,000 | 21,700 | 1,017 | 2,419 | 37 | 120 |
| steered, niceness 10, with 4.6 cores withheld; 4 or 5 turns | 1,408 | 15,900 | 1,238 | 1,246 | 46 | 105 |
| | 2,800 | 17,400 | 1,145 | 1,672 | 52 | 116 |
| bound, with 5 cores withheld; 6 or 7 turns | 1,408 | 16,500 | 1,098 | 1,294 | 53 | 124 |
| | 3,000 | 17,400 | 1,025 | 1,592 | 50 | 116 |

Each row is good to only 4 to 9%, but all three windows agree. More agents also make larger batches, and so cheaper hops. With the old workers, two windows made 20,100 hops/s at the old floor and 20,000 at the new.

## What we chose

The floor is doubled for a node that has at least four cores and its machine to itself, in a cluster of several machines. That gains 5 to 23%, and costs the p99 of writes up to a fifth.
In three windows that had this floor throughout, the night's own clerks at the busiest depot had a p99 of 74, 37 and 69 ms to read, and 169, 126 and 212 ms to write. The old code's had 40 to 110, and 176 to 282.

Other nodes keep their floor. On one machine a higher one gained nothing ([940](940-idle-cores.md)), and small nodes' clerks lost much ([340](340-one-pool.md)).

## What still stands in the way

The nodes now use 21 to 23 of the 32 cores while the hosts withhold little. The tunnels and the kernel take about 4 more, and 4 to 5 are idle.

- **The night keeps only 4,096 agents in flight,** and up to half of them may be at the busiest depot. Its node then had 3,000 to 4,700 under way, while the others' pools were empty half of the time. We take that to be why a floor of 5,000 gained no more.
- **One slow machine holds up the rest.** The more a host withheld, the more the other machines idled.
- **A commit takes 15 to 20 ms,** where a round trip and a sync take 3. It passes over a dozen threads, the tunnels' included. The network's threads still wait for a core for longer than they run. Cores of their own took a commit to 11 ms, but made hops dearer.
- **A hop still makes 9 to 12 switches,** counting the whole machines. The workers have about 2 of those, three quarters of them because another thread has interrupted. The node's other threads have about 2.5, and the rest are the tunnels', the kernel's, and those to an idle core. Most follow the number of rounds and packets, and not of hops.
