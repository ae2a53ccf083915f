# The real night to its end

## The questions

1. Does the real night reach its 2,000,000th agent with no violation, and where does its time go as it ages? [None has yet](420-the-real-night-at-full-size.md).
   It needs 32 idle cores and 60 GB of disk for up to two hours. Our own machine is busy with builds, and one borrowed machine has 24 GB, so it takes four of eight cores.
2. What do the changes of journals 430 to 499 gain at that size?
3. What do 160 cores carry, now that the busiest depot's link has a third of the bytes? That takes twenty machines for a few minutes.

Each node had 4 GiB, page cache included. The checker and the clerks ran on a fifth machine, and used under one core. The links are tunnels, which use the nodes' cores.
Each run had other machines, whose speeds differ by up to twice, so **the runs do not measure our changes by themselves.**

## The code that we began with

3c863db3 made 2,000 to 12,700 hops/s, which would have taken hours, so we stopped it after twelve minutes. Two half-idle nodes led 2 and 9 places, and the others 300 each.
A limit of 4 GiB also gave a node only four workers for its eight cores. We then tried these for 30 s each, on a build with seven workers.

| trial | thousands of hops/s, by 5 s |
|---|---|
| no shedding of leaderships | 8.0 to 10.1, and 6.9 to 9.5 |
| that, with rounds of at least 2 ms | 5.8 to 8.7, and 6.2 to 10.5 |
| that, with 5 ms | 4.1 to 10.6 |
| shedding, and 2 ms | 7.1 to 13.0, and then 13 to 15 |

**Wrong guesses:** that the disks limited these machines, and that small rounds did. We kept neither trial, and [replaced the balancer](460-measured-capacity.md).

## The first night that ended

f46d7506 is a trial merge of most of the changes, built with the profile `quick`. It took **50 min 6 s**, at 23,291 hops/s and 862 µs a hop, through 16 kills and with no violation.
No node ran out of memory, and the sleepers woke in 74 s. Clerks' p99 at the busiest depot was 47 ms to read and 131 to write.
The rate was flat, but the nodes' memory grew from 4.8 GB in the first fifth to 5.6 in the last. That build lacked [the fix for sessions](482-what-grew.md).

| share of the nodes' CPU, %, in one profile of 15 s | before | f46d7506 |
|---|--:|--:|
| running the machine | 22 | 18 |
| scans of the store | 10 | 10 |
| replicas | 26 | 24 |
| flushes, compactions and trimming | 13 | 12 |
| the network, with HTTP | 13 | 14 |
| the node's thread | 5 | 9 |
| the log | 5 | 6 |

So no one part stands between this and 30 minutes.

## With all the changes

The release build of 6f3e9145 took **45 min 5 s**, and its memory was flat. [The manual](../../docs/performance.md#the-real-night) has its figures, and those of 160 cores.

The manual's short runs were on a host that was short of CPU, and hinted at three regressions. So 1b833eff and 8d7c4570 ran in turn on 32 cores, with the profile `quick`. The host was short of CPU in the very last run.

| | 1b833eff | 8d7c4570 |
|---|---|---|
| one agent alone, hops/s | 646 · 796 · 843 | 747 · 843 · 716 |
| p99 at 40,000 hops/s, ms | 13.6 · 12.4 · 12.8 | 7.3 · 7.3 · 8.7 |
| CPU a hop at that rate, µs | 321 · 309 · 304 | 331 · 324 · 345 |
| plain visits over 20 million rows for 4 s, thousands of hops/s | 88 · 91 · 87 | 84 · 76 · 64 |
| loading those, millions of rows a second | 0.90 · 1.04 · 1.11 | 1.41 · 1.51 · 1.29 |

**One is real: plain visits to freshly loaded large tables are slower,** by 4 to 26%. We suspect the runs that [now wait for readers](430-a-store-that-works-for-its-readers.md) before they are merged, but did not trace it.

## A figure that was wrong

We had reported that the PostgreSQL night held 16,300 hops/s and then ended slowly. It never held that. The timeline added up each agent's hop times, and left out its transactions.
It now counts them, and a night of 15 s on eight cores was flat, and bound by CPU. The rate over a whole night was always right.
