# Where the real night's time goes

## The question

At its full size, how long does the real night take with tickets, and what do the machines do meanwhile?
It needs 32 idle cores and 60 GB of disk for about an hour. Our own machine is busy with builds, and one borrowed machine has 24 GB, so it takes four of eight cores, and a fifth for the checker.

## The run

It was of 6fe46871, built with the profile `quick`, so it has none of the changes of journals 940 to 952. Each node had 4 GiB, page cache included. The machines' links were tunnels, which used their cores.
One node was killed every 3 minutes. After about 5 minutes we replaced one machine with an empty one, because its host withheld half of its time. `benches/sample.py` measured each machine every 10 s.

```console
$ waypoint night --cluster DIR --agents 2000000 --batch-size 100000 --release 50000 --state mix \
    --visit money --total-rows 100000000 --clerks 6000 --errands 50 --sleepers 2000000
```

| | |
|---|---|
| **First launch to last result** | **90 min 10 s:** 69,997,129 hops at 12,939 a second, with no violation and no failure, through 29 kills and the empty disk |
| **The limit** | 8 minutes. That is 70 million hops at an estimated 220 µs (135 for the visit, 85 for the hop and the clerks), on 32 cores. A hop took 1,391 µs |
| Before and after it | 114 s to load the rows, 121 s to launch the sleepers, and 98 s to wake them. We did not time these by machine |
| Half of the hops, 90%, and the last | 2,655 s, 4,791 s and 5,410 s. Every machine works until the end, so hops stand for machines here |
| The long tail | 619 s, against 532 s for an average tenth. The rate stayed near 11,000 until the last two seconds |
| A small agent's hop: median, p99, longest | 68 ms, 1,568 ms, 16.2 s |
| Clerks at the busiest depot: median and p99 | To read, 22 and 2,400 ms. To write, 62 and 331 ms |
| Errands: median and p99 | 245 and 960 ms |
| **The 32 cores, up to the 90%:** computing | 39%: steps and replicas 32, the node's thread 4, reads and the rest 3 |
| sending | 19%: Waypoint's network threads 8, and the tunnels with the rest of the kernel 11 |
| on disk | 11%: flushes, compactions and snapshots 6, the log 2, and waiting for the disk 2. Each disk wrote about 105 MB/s, read 26, and was busy 35% of the time |
| waiting | 31%: idle 22, and withheld by the hosts 9. **Meanwhile 22 threads on average were queued for a core** |
| Why the last were last | They were launched last, since 4,096 agents are in flight at a time. No machine straggled. The last fifth ran at 11,471 hops/s, and the others at 12,600 to 13,900. We did not find out why |

## What it shows

**The machines were busy, and there is no tail to cut.** The night is eleven times its limit. A factor of six is the cost of a hop, and the rest is cores that Waypoint did not get or use.

- **These machines were slow.** A hop cost 762 µs in [the night of 45 minutes](510-the-real-night-to-its-end.md), on other machines and in a release build, and costs 850 to 950 in scaled nights of this code on one machine. So this run does not show that the code has become twice as slow, and it does not rule a loss out.
- **Threads queued while cores idled.** [Waking fewer of them](940-idle-cores.md) gained 7% in scaled nights.
- **A kill costs about a fifth of the rate for the next 30 s.** The kill that came just after the disk was replaced cost two thirds.
- **One slow machine slows all.** While one had half of its time withheld, the night made about 11,000 hops/s, and two sound nodes were 40% idle at times. That node led 22 places, but it still followed 430.
- **Clerks' reads have a long p99,** seven times that of their writes. A write is timed from its read's answer, so stalls fall on reads. We did not separate the kills from the checker's own machine, whose host withheld a fifth of its time.

## What stands in the way

The profile is flat: no function has over 6% of a machine. Copying and comparing bytes take 7.5%, compression about 6%, and waking threads about 10%.
Thirty minutes needs 820 µs a hop with every core in use, and twenty needs 550. [Luggage](900-luggage.md) is the one designed change of that size that is not built. The full night has not been run again with the later changes.
