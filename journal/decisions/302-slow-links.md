# Small hops on slow links

All figures are from `benches/wan/trials.py`: twelve hosts in three regions, round trips of 20 and 80 ms, 0.5% loss and 100 Mbit/s.

## Why small hops took half a minute

We guessed that it was enough to move leadership off the slow host. That cannot help if the whole region is slow, so we traced that case: `region`, with no chunks kept. Each row is one run of a debug build on a crowded machine.

| | longest small hop, s | peers taken for dead |
|---|--:|--:|
| [Parcels](301-parcels-and-chunks.md), and no swap to a follower that lacks much | 45 | 9 |
| Chunks paced by their delay. A step that makes its agent large is held back until the partner has the image | 29 | 2 |
| A ping that waits behind a moving transfer no longer starts a detour | 1.05 | 0 |

The last was the surprise. A detour carries large offers in the normal lane, through a neighbour, and so in front of the place's own appends.

Elections without a fault had two causes in the source. A leader took only bytes in the normal lane as progress, and it counted a lazy follower as stalled for entries that it had not sent.

## A slow node

A node is too slow to lead if large transfers with two peers have taken long and its best is under a quarter of a neighbour's, or if all its followers answer slowly for 3 s.
A first version went by the node's commits, so a slow disk moved leaders too. A fault test forbids that. A second went by the quickest single acknowledgement, but the stopwatch may start late, so some are always quick.

## The mix, flat out on 25 Mbit/s

Two copies a hop allow about 1,300 hops/s. Each row is one run on the crowded machine, and includes those above it.

| | hops/s | bytes on the wire for each byte of state |
|---|--:|--:|
| before | 649 | 3.82 |
| Parcels. The lazy follower waits as long as the oldest hop has, up to 10 s | 841 | 2.03 |
| Chunks paced by their delay, and partners that return to the map's choice | 667 | 2.14 |
| Appends under 1 MiB stay in the normal lane, and a busy group returns to it | 1,209 | 2.03 |

A batch of small agents had counted as a large append. Its group then stayed in the bulk lane for as long as it was busy, and gave way to everything. We had suspected that partners crowded on some links, and the trace showed little of that.
The price of the lazy follower's wait is that the third copy may be 10 s late.

## Where it stands

Three runs of `c0578437`, optimised, on 32 cores with a dozen trials at once. The hosts default to CUBIC unless stated. Times are in ms, and the floors are 31 and 61 for 4 KiB, and 41 and 71 for 64 KiB.

| | median, near | median, far | p99, the worse | longest | changes of leader |
|---|--:|--:|--:|--:|--:|
| `beside` | 38 to 40 | 70 to 71 | 216 to 236 | 541 to 1,036 | 0 |
| the same with BBR, and no chunks kept | 38 to 41 | 70 to 73 | 268 to 292 | 737 to 1,073 | 0 |
| the same with CUBIC forced, and none kept | 36 to 38 | 67 to 68 | 233 to 246 | 649 to 1,984 | 0 |
| `64KiB` | 79 to 82 | 133 to 138 | 404 to 486 | 1,611 to 2,060 | 0 |
| `slow` | 39 to 40 | 70 to 72 | 205 to 256 | 647 to 1,055 | 2, off the slow host |
| the same with none kept | 39 to 41 | 71 to 73 | 292 to 314 | 755 to 1,086 | 2 |
| `region` | 42 to 46 | 74 to 77 | 301 to 374 | 1,149 to 1,930 | 0 |
| the same with none kept | 41 to 46 | 76 to 78 | 381 to 444 | 1,473, 1,705 and 7,200 | 0 |

The 7.2 s has not been traced. No peer was taken for dead in these, or in ten idle minutes on the crowded machine.
`mix --rate 25` made 1,191, 905 and 950 hops/s, which is 92%, 66% and 71% of what the links allow.
In `cut`, every launch in the other two regions was acknowledged, after a median of 0.28 s. The longest took 3.3 to 3.6 s.

## Why the mix varied

Single runs on the crowded machine showed three causes. A saturated node's hops took so long that its third copies were sent after all, which kept it saturated. A saturated node was also taken for too slow, and there were seven changes of leader.
And partners did crowd: after a chance swap, a busy place never found a moment to swap back, so one host received 21 Mbit/s and another 10. With all three mended, three runs of a debug build made 1,112, 1,079 and 1,074 hops/s, which is 85%, 81% and 83%, with no change of leader.
