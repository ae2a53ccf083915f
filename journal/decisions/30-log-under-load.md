# 30. Our own log made the mix slower, and why

## The problem

The log of [25](25-segments.md) was chosen on short runs with 500 agents in flight, on a busy machine. Timed against the
[baseline](15-baseline.md) on a quiet one, alternately and with the default 4,096 in flight, it was level at 4 KiB and much worse on the mix:

| hops/s, 600 places on 16 nodes | baseline `34ad42f` | `32ebdc9` |
|---|---|---|
| 4 KiB | 69,025 · 62,250 · 59,731 | 70,781 · 61,922 · 72,006 |
| mix | 25,403 · 24,183 · 25,340 | 15,092 · 15,374 · 11,432 |

On the mix the median hop had become five times faster and the 99th percentile six times slower, with 86 to 118 KiB written a hop
instead of 57. So most nodes were idle, and a few were drowning.

## What we tried

One run each, on the development machine, with the same seed within each block.

| night | writes | budget, and its ratio to checkpoints | hops/s | disk a hop, KiB | p99, ms |
|---|---|---|--:|--:|--:|
| mix, 6,000 agents | cached | 128 MiB, 3 | 15,956 | 104 | 1,549 |
| | direct, 32 MiB at once | 128 MiB, 3 | 15,362 | 74 | 1,842 |
| | direct, 32 MiB at once | 384 MiB, 5 | 22,949 | 58 | 406 |
| | cached | 384 MiB, 5 | 37,141 | 58 | 387 |
| mix, 8,000 agents | direct, 32 MiB at once | 512 MiB, 5 | 21,488 | 64 | 439 |
| | cached | 256 MiB, 6 | 31,326 | 65 | 622 |
| | **cached** | **512 MiB, 5** | **34,958** | 64 | 458 |
| 4 KiB, 15,000 agents | direct, 32 MiB at once | 512 MiB, 5 | 64,370 | 20 | 130 |
| | **cached** | **512 MiB, 5** | **103,490** | 20 | 84 |

Our first guess was that direct writes in 2 MiB pieces starved the busiest node of its share of the disk. Neither larger pieces nor
the cache helped by itself. The budget did. Our reading is that the busiest node went round 128 MiB in well under a second, and each
time had to checkpoint the agents that were queueing there; that slowed it, so more queued.

With that gone, `O_DIRECT` turned out to cost over a third of the rate. We had assumed the opposite, and had not measured it. We do not
know why: these disks are virtual, and on others it may differ. The last commit that writes directly is `3fb6951`.

## What it costs

A busy node's log may now take about 770 MiB instead of 190. It still makes do with less on a small disk, and still shrinks when idle.
The feedback is pushed further off, not removed: a checkpoint that left out agents whose records are still in the log would remove it.

## Afterwards

Against the baseline again, alternately, on a quiet 32-core machine. Every run is shown, and none had a violation. They last 8 to 19 s.

| 600 places on 16 nodes | baseline `34ad42f` | `89bf942` |
|---|---|---|
| 4 KiB, hops/s | 69,118 · 62,738 · 58,634 | 85,220 · 88,619 · 79,333 |
| 4 KiB, µs of CPU a hop | 272 · 261 · 246 | 263 · 246 · 255 |
| mix, hops/s | 21,148 · 22,539 · 18,305 | 38,432 · 37,165 · 33,406 |
| mix, KiB to disk a hop | 68 · 63 · 68 | 60 · 61 · 56 |
