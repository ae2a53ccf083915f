# 1103. The full real night in 35 minutes

**It took 34 min 39 s, against 58 min 33 s [in release 0.4](1100-the-full-night-of-release-0-4.md) and a target of 30. Every answer was right.** That is 69,991,439 hops at 33,672 a second, through 11 kills, with no operator.
No node died by itself. **Clerks' writes at the busiest depot got slower.** This is one run.

## The run

The command, the limits and the kills were those of 1100, with seed 2496323065. The draw never fell on n3. The binary was made by `benches/optimise`, from the source of 22a3c9ae without [1180](1180-launches-go-out-by-home.md)'s changes to launches and without the fixes of DA1 to DB6.

**The machines differ from 1100's, so the ratio of 0.59 is not the code's gain alone.** These had EPYC family 25, and those had 26. Their hosts withheld 0.55 cores up to the night's 90%, against 1.5.
By 1100's estimate, release 0.4 would take 51 minutes on quiet machines. We gave back a first cluster after a minute of loading, hoping for family 26, and got 25 again. Release 0.4 did not run on these machines.

## Where the time went

| | |
|---|---|
| **First launch to last result** | **2,079 s.** A hop took 661 µs of the nodes' CPU, against 892, and about 115 more in the tunnels and the kernel, against 185 |
| **The limit** | **8 minutes** (estimate): 70 million hops at 220 µs on 32 cores. The night is 4.3 times that: 3.0 for the cost of a hop, and 1.4 for cores that the nodes did not get or use |
| **Half, 90% and the last** | 1,030, 1,824 and 2,079 s, by shares of the agents, since all four machines work until the end. **Tail: 255 s,** against 203 for an average tenth before it |
| the other phases | Loading 85 s, launching the sleepers 63, waking them 76, and the check 77. We did not split these |
| **Single requests:** median, p99, longest | A small agent's hop: 52 ms, 304 ms, 5.8 s. A launch: 142 ms, 18.0 s, 53 s. An errand: 325 ms, **956 ms**, 3.0 s |
| clerks at the busiest depot | To read: 20, 110 and 492 ms. To write: 71, **268** and 967 ms. In 1100 the p99 were 126 and 178, and an errand's 497 |
| **The 32 cores, up to the 90%:** computing | **47%:** workers 40, the node's thread 4, the heavy leader's 1.6, and clerks' reads 0.8 |
| sending | **21%:** the network threads 8, and the tunnels with the rest of the kernel 12. Each machine sent 80 MB/s |
| on disk | **15%:** flushes, compaction and trimming 9.5, the log 3.9, and waiting for the disk 1.7. Each disk wrote 237 MB/s, read 52, and was busy 35% of the time |
| waiting | **16%:** idle 14.5, and withheld by the hosts 1.7. Meanwhile 22 threads on average were queued for a core |
| **Why the last were last** | They were launched last, and the tail was slow because of **slower machines:** the hosts withheld 2.5 cores in the last fifth |

| fifth of the agents | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| hops/s | 33,200 | 34,600 | 36,000 | 35,700 | 29,800 |
| µs a hop | 676 | 658 | 631 | 635 | 694 |
| cores withheld | 0.6 | 0.4 | 0.4 | 0.5 | 2.5 |

| | 1100 | now |
|---|--:|--:|
| cores that the nodes used | 18 | 22 |
| packets, syncs and switches of thread a hop | 1.05, 0.24, 15 | 0.19, 0.047, 5.6 |
| steps that ran again | 3.5% | 0.13% |
| elections | 13,700 | 5,250 |
| written to the disks | 2.2 TB | 1.8 TB |
| "launches are queueing there" · `peers_one_way` · `leaders_missing` | 556 · 4 · 160 | 3 · 0 · 19 |

## What stands in the way of 30 minutes

- **The cost of a hop.** On the 22 cores that the nodes use, it must fall from 661 µs to 565. The profile is flat. [A row](1151-the-agents-own-step.md) takes about 2,500 instructions with no hot spot, and each hop passes over its image about ten times, which only luggage would end.
- **Idle cores.** 4.6 are idle while threads queue, and the tunnels take 4. With the idle ones in use, today's hop would give about 29 minutes (estimate). [1121](1121-what-bounds-the-rate-next.md) says what keeps them idle.
- **The busiest depot.** It took about 5,050 visits a second, and its thread would be full at 5,400 to 5,900. Thirty minutes needs 5,850.

## What is worse, or still wrong

- **Clerks' writes and errands wait 1.5 and 1.9 times as long,** beside 1.7 times the hops. The doubled floor of admission cost writes up to a fifth in its own test, and is one commit. We did not separate the causes.
- **The disks are at the edge.** Twice the launcher was told for a moment that a disk was nearly full. At least 9.3 GB stayed free.
- **While the sleepers woke,** the checker reported nine times in 48 s that n0 or n2 had no answer from a depot. So a place's answers can still be late in that phase. We did not trace it.

## On one machine

These are alternating runs of a2461d4c and 22a3c9ae, both built with `cargo build --release`, on 32 EPYC cores. No night had a violation or a failure. In the first two runs of a2461d4c, the host withheld 45 and 28 core-seconds, against 1 to 8 in the others. **So the third pair is the fair one.**

| | | a2461d4c | 22a3c9ae |
|---|---|---|---|
| the scaled real night | hops/s | 30,175 · 31,161 · 34,455 | 34,942 · 34,919 · 37,602 |
| | µs a hop | 809 · 797 · 738 | 682 · 707 · 665 |
| | p99 of reads at the busiest depot, ms | 24 · 24 · 20 | 23 · 28 · 24 |
| | p99 of writes there, ms | 200 · 106 · 98 | 199 · 125 · 132 |
| | p99 of errands, ms | 590 · 414 · 378 | 622 · 432 · 532 |
| the plain night | thousands of hops/s | 107 · 111 · 124 | 114 · 108 · 114 |
| | µs a hop | 216 · 214 · 194 | 202 · 213 · 203 |
| the mix on 16 nodes | thousands of hops/s | 71 · 73 · 73 | 69 · 74 · 74 |
| | µs a hop | 301 · 293 · 291 | 319 · 304 · 299 |
| 200,000 tiny launches, on 5 nodes and 600 places | thousands a second | 75 · 72 · 77 | 120 · 113 · 114 |
| a second such batch | thousands a second | 65 · 70 · 74 | 106 · 107 · 106 |

The scaled night gains 9% in the fair pair, where the plain night loses 8%. Release 0.3 made 90,000 tiny launches a second on a like machine, but did not run here, and on 8 loaded cores it is still ahead by a fifth.
