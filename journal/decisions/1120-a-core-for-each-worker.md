# 1120. A core for each worker

## The problem

In the full night a quarter of the cores were idle, mostly while a thread was queued at another core. A node's workers ran for 2.8 cores' time, and waited for a core for 3.0, beside 1.7 idle ones of 8.
We take the cause to be that Linux hardly looks for an idle core once three quarters are busy, as in [940](940-idle-cores.md). We did not confirm that in the kernel. Binding lost there, but with three nodes on one machine.

## The method

These are long real nights with 100 million rows, on four borrowed machines of 8 cores with Linux 7.3, in `quick` builds. Their hosts withheld 1 to 5 of the 32 cores, which moves a minute's rate by a tenth or more.
So one binary changed its switches every 2 s by the wall clock, in a shuffled order, on all nodes at once. The last 1.6 s of each turn count. Figures are geometric means of 3 to 7 turns, adjusted for the withheld time by a regression within their window.

**Compare rows only within a window.** A turn varies by 8 to 19%, so a row is good to 3 to 9%. Turns this short also hide whatever takes longer to build up.
Switches are the whole machines'. Reads are the clerks', at all places, as their nodes timed them. The branches `try/threads`, `try/threads-2` and `try/threads-bound` have the code.

## The options

*Bound* workers each have one core for good. *Steered* ones are confined to the cores without a worker while they wake, move if they find that they share a core, and are otherwise free.
Unless stated, there are 6 slots, and workers and the store's threads have a niceness of 3. Windows 5 to 7 have the higher floor of [1121](1121-what-bounds-the-rate-next.md) in all rows.

| window | | hops/s | µs a hop | switches a hop | idle, of 8 | a commit, ms | p99 of reads, ms |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1 | as before | 20,500 | 965 | 11.1 | 1.7 | 16 | 20 |
| | bound | 22,800 | 940 | 9.3 | 1.3 | 21 | 25 |
| | bound, 8 slots | 23,500 | 913 | 8.8 | 1.3 | 24 | 26 |
| | bound, 7 slots, and the store's threads have cores too | 23,800 | 868 | 9.0 | 1.5 | 21 | 26 |
| | bound, 8 slots, `SCHED_IDLE`, rounds of 1 ms | 22,800 | 940 | 10.2 | 1.2 | 16 | 20 |
| | bound only while waking, 7 slots | 22,400 | 934 | 9.4 | 1.4 | 22 | 28 |
| 2 | as before | 20,500 | 963 | 11.1 | 1.7 | 19 | 21 |
| | bound, 8 slots, no substitutes | 24,000 | 888 | 9.0 | 1.4 | 21 | 26 |
| | bound, 8 slots, niceness 10 | 25,200 | 871 | 9.5 | 1.1 | 16 | 21 |
| | bound, 5 slots, and the node, network and log on 2 other cores | 24,600 | 856 | 8.6 | 1.4 | 20 | 25 |
| | only rounds of 1 ms | 23,000 | 850 | 9.1 | 1.8 | 20 | 24 |
| | those, bound, 8 slots | 23,500 | 867 | 8.8 | 1.6 | 24 | 28 |
| 3 | as before, with 5 cores withheld | 12,500 | 1,227 | 15.2 | 2.0 | 18 | 26 |
| | bound, 8 slots | 16,500 | 1,098 | 10.0 | 1.4 | 30 | 53 |
| | that, with batches four times as large | 15,700 | 1,132 | 10.5 | 1.5 | 29 | 38 |
| | that, with no threads for reads or to prepare the log | 16,500 | 1,094 | 9.4 | 1.4 | 27 | 43 |
| | that, with time slices of 0.5 ms | 15,600 | 1,080 | 11.1 | 1.7 | 24 | 46 |
| 4 | as before | 20,100 | 979 | 11.4 | 2.0 | 15 | 23 |
| | only 8 slots and niceness 10 | 18,200 | 1,048 | 14.7 | 2.0 | 11 | 19 |
| | those, bound | 20,800 | 1,002 | 11.8 | 1.6 | 13 | 20 |
| | the same with 6 slots | 21,500 | 1,002 | 11.7 | 1.4 | 13 | 22 |
| | bound, 8 slots, niceness 19 | 20,000 | 1,020 | 13.1 | 1.6 | 12 | 21 |
| | woken on one chosen core and then free, 8 slots, niceness 10 | 22,000 | 988 | 10.8 | 1.4 | 16 | 20 |
| | **steered,** 8 slots, niceness 10 | 23,600 | 937 | 10.0 | 1.3 | 15 | 18 |
| 5 | as before | 20,000 | 994 | 10.6 | 1.8 | 19 | 27 |
| | bound, 8 slots, niceness 10, as in the rest of this window | 23,300 | 968 | 9.4 | 1.1 | 17 | 21 |
| | workers spin for 0.3 ms before they sleep | 22,400 | 1,048 | 9.6 | 0.9 | 19 | 32 |
| | the usual time slice for the other threads | 22,600 | 955 | 9.6 | 1.3 | 19 | 27 |
| | the first cores first, and not the waker's | 22,900 | 966 | 9.4 | 1.2 | 18 | 26 |
| | 6 slots, and the node, network and log on 3 cores | 24,000 | 926 | 8.0 | 1.3 | 20 | 23 |
| | cores for the store's threads, and no others for reads, the log or replicas | 24,900 | 922 | 8.0 | 1.0 | 21 | 27 |
| 6 | as before | 17,400 | 1,089 | 13.4 | 2.0 | 17 | 29 |
| | bound, with 2 threads kept for replicas, as in the rest of this window | 20,500 | 1,027 | 10.4 | 1.5 | 23 | 38 |
| | `SCHED_BATCH` | 22,300 | 980 | 8.8 | 1.3 | 24 | 40 |
| | niceness 10 | 19,400 | 1,074 | 12.6 | 1.4 | 15 | 31 |
| | **both** | 20,800 | 1,047 | 10.8 | 1.2 | 19 | 26 |
| | niceness 10, and a core each for the node's and the network's threads | 20,400 | 1,067 | 11.5 | 1.2 | 17 | 25 |
| | the same, and one for the log and reads | 19,100 | 1,166 | 13.9 | 1.1 | 11 | 18 |
| 7 | as before, with 3.4 cores withheld, and an unsteady night | 14,100 | 1,209 | 14.7 | 2.0 | 17 | 26 |
| | steered, by the code that we kept | 15,800 | 1,151 | 12.2 | 1.7 | 31 | 72 |
| | **that, with niceness 10** | 17,100 | 1,145 | 11.8 | 1.5 | 17 | 30 |
| | that, waking half as many workers, on the last cores, with 2 threads kept for replicas | 18,200 | 1,074 | 10.4 | 1.4 | 25 | 49 |

Keeping workers apart won in all seven windows, mostly by 10 to 20%. Differences among its variants are within the noise, apart from this pattern:
whatever serves the node's and the network's threads sooner makes commits quicker, but rounds smaller and hops dearer.

## What we chose

| | its gain by itself | why |
|---|---|---|
| **Steering,** with the slots as they were | 12% (window 7). Commits and reads get slower | It did no worse than binding, and Linux can still move a worker out of another program's way. A node of 4 GiB has memory for only 6 steps |
| **Niceness 10** | 8%, 5% and −5% (windows 7, 2 and 6), and −10% with 8 slots and no steering (4) | It gives clerks back what steering costs them |
| **`SCHED_BATCH`** | 7% and 9%, and a seventh fewer switches (6). It was timed only with bound workers | A worker that wakes no longer interrupts the thread that woke it |

All three need a node of at least four cores that is sized for every core that it may use. Steering also needs that it uses 30% of them, and that other programs use less than that, by the last second's `/proc/stat`.
So several nodes on one machine, small hosts and containers with a quota run as before, and a lone agent is not steered.

`SCHED_IDLE` would let any other program starve a worker that holds a replica. Spinning only turns idle time into CPU.
A fixed set of threads that never block has little to gain: a hop waited for the disk 0.07 to 0.3 times, and having no substitutes changed nothing (window 2).

## What it costs

- Another program of the usual priority in the same control group or session takes nine tenths of a core from a worker, where it took two thirds. It took 98% from the workers that had sunk to a niceness of 19.
- A cluster of one node never pauses between rounds. On 8 cores of a busy machine, niceness 10 took its hops from 607 to 636 µs, and its commits from 9 to 5 ms.
- Each wake-up takes three more system calls, and each node has one more thread, which restarts it.

These are alternating nights of 2 to 4 s, on 8 cores that builds were using too. They could show only a large loss. We timed no host of one or two cores, and no cluster of 16 nodes.

| | before | after |
|---|---|---|
| the plain night on one node: thousands of hops/s | 21.8 · 35.7 · 41.0 | 24.8 · 37.8 · 38.8 |
| µs a hop | 137 · 122 · 127 | 139 · 138 · 132 |
| on three nodes, which the change leaves alone: thousands of hops/s | 11.9 · 13.7 · 15.0 | 13.4 · 13.4 · 13.9 |
| µs a hop | 249 · 246 · 242 | 252 · 267 · 253 |
| a lone agent's money visit on one node: median, ms | 2.6 · 2.2 · 1.7 | 2.2 · 2.7 · 1.0 |

## Niceness

It was relative, so each substitute added to that of the worker that started it. It is now counted from the process's first thread. That gains no rate that we could show.
