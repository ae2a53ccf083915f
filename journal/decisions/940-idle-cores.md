# 940. Why a sixth of the machine is idle

## The problem

Flat out, the real night left 15 to 18% of 32 cores idle. [Decision 340](340-one-pool.md) had seen threads wait for a core meanwhile.

We put temporary switches on one `quick` build, and read each thread's `schedstat` over the busiest 3 s. The machine was virtual, with 32 AMD EPYC cores and Linux 6.18.
Nights had three nodes, 600 places, the mix, money visits, 6,000 clerks and 50 errands a second, and 2 or 4 million rows. They launched for 5 or 6 s. Every answer was right.
**Each figure is one night, and like nights differ by up to 8%.**

## What we found

**The pool woke too many threads.** A slot counted as free until the woken thread had got a core. So each task of a burst woke one more thread, or started one.
Three pools of 9 slots had about 70 threads, and their workers spent 8 cores' time waiting for a core, many only to find nothing to do.

| | thousands of hops/s | CPU a hop, µs | idle, % | workers waiting, cores |
|---|---|---|---|---|
| before | 31.2 · 32.7 · 32.2 | 791 · 755 · 764 | 16 · 16 · 16 | 8.1 · 8.1 · 8.3 |
| **no more threads woken than there are free slots** | 33.5 · 35.2 | 762 · 732 | 13 · 12 | 5.3 · 5.7 |
| that, with 12 slots | 31.6 | 784 | 16 | 10.6 |
| that, with each of 11 slots bound to a core | 30.5 · 31.0 | 782 · 768 | 18 · 18 | 5.9 · 5.8 |
| the same, but a thread only moves to its core, and is not bound | 31.3 | 757 | 18 | 6.1 |
| 9 bound slots | 34.4 | 735 | 13 | 3.6 |
| 8 bound slots | 34.5 | 742 | 12 | 1.9 |
| 9 bound slots, and all other threads kept off their cores | 31.1 · 31.2 | 732 · 739 | 21 · 19 | 1.3 · 1.5 |
| the same with 8 | 33.6 | 765 | 10 | 1.7 |
| 11 bound slots, with `SCHED_IDLE` | 34.7 | 763 | 7 | 10.2 |

The plain night gained nothing from fewer wake-ups: 113,100 hops/s, against 112,500 and 118,800.

These failed too, in an earlier set without the fix. Its unchanged nights made 33,700 and 31,700 hops/s, and were 16% idle.

| | thousands of hops/s | idle, % |
|---|--:|--:|
| 13 · 21 slots | 28.6 · 27.7 | 21 · 21 |
| 13 slots with `SCHED_IDLE` · `SCHED_BATCH` | 25.6 · 31.2 | 20 · 17 |
| 15 slots, with a niceness of 15 | 29.7 | 17 |
| workers spin for 0.3 ms · 2 ms before they sleep | 32.7 · 29.4 | 17 · 11 |
| three times the floor of admission | 31.3 | 16 |
| rounds of 2 ms · no pause | 32.0 · 33.2 | 17 · 15 |
| the usual time slice for all threads | 34.4 | 16 |
| no threads that prepare the log | 33.1 | 17 |
| batches four times as large | 33.8 | 16 |
| four network threads | 33.5 | 16 |

## What we chose

The pool counts the threads that are on their way, and wakes one only if more tasks may start. Nothing is bound to a core: no layout beat the plain fix, and binding would be wrong on a shared machine.

More threads always lost. The p99 of a hop then rose up to eightfold, so we take it that the busiest depot, whose turns are serial, waits behind them.
We did not trace the kernel. Linux stops searching for an idle core once its cores are about 85% busy, which fits every row without binding or spinning.
The last idle cores are also worth little here: the one layout that used them was no faster.

## The result

These alternate one build with and without a switch that undoes this change and [huge pages](941-huge-pages-while-busy.md). The real night had 20 million rows, and launched for 15 s. The others launched for 5 s.

| | before | after |
|---|---|---|
| the real night: thousands of hops/s | 29.6 · 26.3 · 29.4 | 31.2 · 32.7 · 33.4 |
| CPU a hop, µs | 848 · 940 · 853 | 830 · 787 · 779 |
| idle, % | 17 · 17 · 17 | 12 · 15 · 13 |
| p99 at the busiest depot, of reads; of writes, ms | 29 · 27 · 24; 97 · 96 · 83 | 23 · 22 · 24; 79 · 89 · 84 |
| 4 KiB: thousands of hops/s | 111.7 | 110.6 · 118.4 |
| the mix | 79.8 | 94.2 |
| the mix on 16 nodes | 68.0 | 65.0 |

The single runs show nothing: the mix had made 94,000 in the first set, without either change. Eight slots in place of nine made 36,500 · 34,500 against 34,700 · 34,100, which is too close to call.
The goal of a machine that is at most a tenth idle is missed.

## Pacing

A node with few peers pauses between rounds only while it uses half of its cores. We tried pausing whenever inputs are frequent, together with the fix above. These are plain hops of 4 KiB.

| hops/s | CPU a hop, µs | median, ms | p99, ms |
|---|---|---|---|
| 40,000 | 339 → 301 | 3.6 → 5.5 | 8 → 10 |
| 15,000 | 467 → 390 | 2.4 → 4.4 | 5 → 7 |

That saves a tenth to a sixth of the CPU on a machine that is mostly idle, and makes every hop half as slow again or more. We left it out.

With the mix on 16 nodes, rounds of twice, once, half and a fifth of today's length made 52,500, 66,100 · 71,300, 70,400 and 71,000 hops/s. Three replica threads for each node made 67,000. We left those too.

## Large images

On that machine the mix took 258 µs a hop, and 4 KiB took 200. In a profile of the mix, copying, comparing and checksums were about 14% of all samples, spread over five threads.
We found no pass that could go without a new format. Four times the memory for deltas gained nothing (271 µs).
`common_suffix` no longer steps over the bytes that it has compared. That was not timed by itself in a night.
