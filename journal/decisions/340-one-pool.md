# 340. One pool for replicas and short steps

## The problem

A night of money visits left a fifth of 32 cores idle, and a commit took 15 to 20 ms ([272](272-clerks-beside-a-night.md)). We put temporary timers around each stage, and read each thread's `schedstat`.
This is 264e7902 on an idle machine, with `--nodes 3 --places 600 --visit money --clerks 6000 --errands 50`, at 23,400 hops/s. All nights here launch for 3 to 7 s, and use the profile `quick`.

| at the busiest depot's node, ms | mean | p99 |
|---|--:|--:|
| a commit | 14.9 | 36 |
| a packet, from one node's round to the other's | 2.4 | 9 |
| a batch of writes, until the node knows that it is synced | 3.6 | 13 |
| of that, the sync | 1.1 | 6 |
| a batch of replicas | 1.5 | 8 |
| a run of the busiest depot | 2.4 | 11 |
| a read, within the nodes | 13.9 | 42 |

| its threads | running | waiting for a core |
|---|--:|--:|
| short steps | 3.6 | 2.5 |
| replicas | 2.6 | 1.5 |
| network and HTTP | 1.1 | 1.2 |
| the node's, and the log's | 0.9 | 0.7 |

So **about 17 threads of the three nodes waited for a core while 6 cores were idle.** We take it that Linux stops looking for an idle core when most are busy, but did not trace the kernel.

**Wrong guesses:** the disk, large images and the allocator's locks. A commit took 15.7 ms on a memory file system, 14.2 with states of 4 KiB, and 14.3 with 64 arenas.

## The options

Threads that seldom sleep need seldom be placed. So replicas and short steps now share one pool, whose queue puts replicas first.
Each row is one night. Like nights differ by a tenth, so only the trend counts. Times are the median and p99, in ms.

| | hops/s | a commit | reads | at the busiest |
|---|--:|--:|--:|--:|
| two pools | 23,400 | 14.9 | 14, 39 | 22, 59 |
| two pools, no inline scan | 23,300 | 15.0 | 13, 40 | 22, 64 |
| the same, with 16 step threads at idle priority | 21,200 | 13.6 | 10, 42 | 21, 90 |
| one pool of 10 threads | 23,800 | 14.9 | 11, 37 | 18, 61 |
| **one pool, no inline scan,** as in the rows below | 24,800 | 12.3 | 10, 34 | 16, 61 |
| 8 threads | 26,900 | 9.1 | 8, 31 | 15, 56 |
| each thread bound to a core | 25,600 | 13.9 | 11, 34 | 16, 66 |
| **batches a third as large** | 27,200 | 10.9 | 8, 36 | 13, 73 |
| **those, and two network threads, not four** | 27,600 | 10.7 | 9, 33 | 14, 67 |
| those batches, no pacing, and a very low priority | 25,700 | 8.7 | 6, 35 | 11, 65 |
| **those batches, 9 threads, and over twice the floor of admission** | 28,500 | 11.6 | 9, 43 | 18, 80 |

We took about the bold ones. Binding would be wrong on a machine that other programs use.

## The result

These are three alternating runs, with and without the six commits from 096273d8 to 8750e78f. The host was noisier than above. The new side had the timers, and two changes that [341](341-stalls-at-the-busiest-place.md) then dropped.

| | before | after |
|---|---|---|
| 3 nodes, with 5 million rows: hops/s | 19,600 · 21,700 · 22,100 | 24,800 · 25,000 · 24,400 |
| p99 of reads at the busiest depot, ms | 187 · 139 · 100 | 91 · 80 · 112 |
| p99 of writes there | 153 · 118 · 98 | 168 · 163 · 159 |
| 16 nodes: hops/s | 19,500 · 23,600 · 21,700 | 22,200 · 20,800 · 21,700 |
| p99 of reads there | 107 · 94 · 102 | 220 · 149 · 135 |
| p99 of writes there | 209 · 126 · 138 | 462 · 596 · 530 |
| 3 nodes, plain hops of 4 KiB | 94,100 · 80,400 · 82,200 | 95,200 · 89,500 · 108,300 |

Sixteen nodes gained nothing, and their clerks lost much: hundreds of inputs queued at the busiest depot. We blamed the higher floor, and nodes of two cores have their old one again.
**That was not timed afterwards.** One earlier night with one pool and the old floor made 24,300 hops/s, with p99s of 83 and 122 ms there.

The goals of 39,000 hops/s, 25 ms and 50 ms are all missed. An eighth of the machine is still idle. At about 1,000 µs a hop, a full one would make 30,000.
