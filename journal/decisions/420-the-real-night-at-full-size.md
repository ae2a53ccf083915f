# The real night at full size

## The questions

1. Does the real night end at its full size, with no violation and no operator, and how long does it take? It needs 32 idle cores and about 60 GB of disk for over an hour.
   Our own machine is busy with builds, and one borrowed machine has 24 GB. So it takes four of eight cores.
2. If four are too slow for the time that we have, does it end on seven?
3. Does a long night keep its rate, on one machine of 32 cores, with as much of the data as its disk holds?

## Four machines

**The target of 30 minutes is missed by about three and a half times, and no night of 2,000,000 agents ran to its end.** Each run had 100 million rows, clerks and errands, and a limit of 4 GiB on each node, page cache included.
The machines' links are tunnels, which took about a fifth of their cores.

| commit | sleepers | length | hops/s | how it ended |
|---|--:|---|--:|---|
| 264e7902 | 2,000,000 | | | Launches stopped at 1.5 million sleepers, with the disks 42% full. |
| 264e7902 | 400,000 | 309 s | 12,400 | No violation. |
| 114a0379, release build | 2,000,000 | 26 min, 8 kills | about 11,500 | We stopped it at 522,547 agents, so it has no verdict. Its last five minutes ran a trial build. |
| 867cbbe1 | 2,000,000 | 129 s, 1 kill | 10,900 | No violation. One node was killed for memory while the sleepers woke. |

Seven machines made only 3,500 to 8,400 hops/s in three minutes, and we gave them back. Their hosts withheld up to a third of their time, and each node had only 2.3 GiB. We did not tell those two causes apart.

## What it found

| finding | what we did |
|---|---|
| Places could fill only half of a disk, and launches stopped before that. The rule dates from checkpoints that rewrote everything. | A large disk now spares a fifth and 1 GiB. All the sleepers then fitted. |
| Once a disk was half full, its node rewrote the whole store, and again after each restart. | It now rewrites the shards that have most garbage ([360](360-rows-in-a-long-night.md)). That thread fell from about 0.7 of a core to 0.1. |
| A second working night on one cluster reported 55,380 violations. The first night's longer aisles were still there. | The night clears its rows first. The runtime was right. |
| An ordinary queue of launches was reported as a possible lack of memory or disk, every 3 s. | The message now says when to worry. |
| The busiest depot changed its leader several times a minute, and nodes led anything from 2 to 378 places. | Not fixed; see below. |
| A node that led almost nothing grew to its limit while 2 million sleepers woke. It recovered, and every sleeper's answer was right. | Not fixed, and not reproduced. We suspect a follower that applies its backlog faster than it can flush. |

After every node was killed, all places served 1.3 s after the restart.

## Leaderships that swing

We blamed the slow score, which can grow sixteenfold in 3 s. Both trials were single runs, and neither is kept.

| trial | result |
|---|---|
| No slow score, with 5 million rows | Leaderships stayed put. But one machine really was slower: 15,300 hops/s against 15,400, and a write's p99 of 490 ms against 226. This is the night whose check the old rows spoiled. |
| A score that grows a fifth as fast, and 3 s of patience before shedding | 11,000 to 13,200 hops/s, as before. The busiest depot still moved. |

Load is counted in steps, whatever they cost. So our next guess is that the busiest depot's node looks lightly loaded while it commits slowly, and is taken for a slow machine.

## One machine, with a quarter of the data

Three nodes of the release build of 3c863db3 had 25 million rows, 500,000 sleepers and 4 GiB in all.

We first gave each node a limit of its own, and the night made only 4,000 hops/s. A node divides its limit by the number of nodes on its host, so their caches and flushes were far too small.
With one limit for all three it made 9,452 hops/s for 44 minutes, with no violation. The cores waited for the disk a quarter to a half of the time, at 550 to 800 MB/s each way.

The rate fell by about a third, while the nodes' memory grew from 2.2 to 3.0 GB and left less for the page cache. We did not find what grew.
The log's thread was often seen waiting for pages. It may be reading evicted pages of reused segments before it overwrites them, which would put a read into commits. That is untested.
