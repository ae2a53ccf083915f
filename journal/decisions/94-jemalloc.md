# 94. jemalloc instead of our own allocator code

## The problem

The server had 530 lines, with much `unsafe`, that added two things to `mimalloc`. One was a stack of recently freed blocks for each thread
([37](37-the-cost-around-a-place.md)). The other found the free blocks of an idle node and returned their pages ([52](52-back-to-baseline.md)). Every
long-lived thread had to call that code before it waited, and a node was about to get many more threads. `jemalloc` does both things by itself, and we had never tried it.

## What we measured

One binary chose its allocator when it started, so that nothing else differed. The last commit with our code is `17842b2`.

These nights had 16 nodes and 600 places, and lasted 5 s. They ran in turn on a 32-core machine that did nothing else, and all the runs are shown.
They were made before replicas ran on several threads.

| CPU a hop, µs | 4 KiB | mix | 4 KiB with messages | peak of the largest node on the mix, MiB |
|---|---|---|---|---|
| our code over `mimalloc` | 219 · 167 · 155 | 224 · 216 · 210 | 459 · 453 · 449 | 403 · 381 · 390 |
| plain `mimalloc` | 185 · 179 · 164 | 242 · 245 · 216 | 477 · 466 · 464 | 380 · 331 · 324 |
| `jemalloc`, with huge pages while busy | 175 · 168 · 163 | 231 · 215 · 215 | 463 · 444 · 464 | 275 · 279 · 258 |
| **`jemalloc`, without huge pages** | 174 · 181 · 160 | | | |

The 219 was the machine's first night, which paid for touching its memory for the first time.

Memory was measured on a machine that was shared with builds, with one run of each. The night was a mix of 8,000 agents on 16 nodes.

| resident in all nodes, MiB | before | peak | 90 s after `forget` |
|---|--:|--:|--:|
| our code over `mimalloc` | 570 | 4,261 | 677 |
| plain `mimalloc` | 603 | 3,648 | 1,285 |
| `mimalloc`, told to collect when idle | 571 | 3,777 | 839 |
| **`jemalloc`, without huge pages** | 591 | 2,540 | 685 |

`benches/crowd.py` gave these figures, 35 s after a night of 5,000 agents (1,000 with 40 processes). About 20 MB of each node is the binary that all share.

| | cores in all | median node, MB | worst node, MB |
|---|--:|--:|--:|
| 40 processes side by side, shared machine: our code | 0.17 | 28.7 | 31.2 |
| `jemalloc` | 0.12 | 28.8 | 30.3 |
| `jemalloc` with one arena | 0.12 | 27.9 | 29.6 |
| `jemalloc` without its caches for threads | 0.12 | 27.5 | 28.4 |
| 600 processes, badly overloaded machine: our code | 3.55 | 31.9 | 48.4 |
| `jemalloc`, with huge pages while busy | 2.13 | 31.5 | 45.2 |
| 600 processes, quiet machine: **`jemalloc` as it is now set** | 1.71 | 28.7 | 43.1 |

## What we chose

**`jemalloc`, with a background thread and without huge pages.** Our code did earn 3 to 12% of the CPU against plain `mimalloc`, and plain `mimalloc` keeps twice the
memory after a night. But `jemalloc` comes within about 2% of our CPU, needs a third less memory at the peak, and returns as much afterwards. Without
huge pages we timed it only at 4 KiB, where its median was 4% above ours, which is less than the runs differ. All that remains of
our code is one string of settings, in `cli/src/allocator.rs`. A build now needs `make`.

We expected to keep the switch that allowed huge pages only while a node is busy. Its gain was within the noise, and with it one night left 776 MiB behind instead of 697.
Two single runs of three nodes with many threads suggested about 5% on the replicas' threads, which we did not confirm. `_RJEM_MALLOC_CONF=thp:always` turns huge pages on.

Fewer arenas or smaller caches save 1 to 2 MB at an idle node. We kept the defaults, because those two features are what lets many threads allocate at once.

## What is left

The worst of 600 nodes is 3 MB over its goal of 40 MB, 35 s after a night. It was no better with our code, and we have not found out what it holds.
The simulator and the model checker still use `mimalloc`, and were not measured.
