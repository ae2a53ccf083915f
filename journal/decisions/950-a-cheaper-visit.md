# 950. A cheaper visit

## The problem

The real night is bound by its CPU, and the visit is about 40% of that. Its profile is flat. Apart from the arithmetic loop, no function of a visit has over about 3%.
These are from a night of 100 places, 6 million rows and 4 KiB agents, with caches of 32 MiB, on eight cores of a busy machine. A hop took 824 µs in all.

| | µs a hop |
|---|--:|
| the loop over integers | 64 |
| the interpreter's other instructions | 26 |
| decoding rows, and reading their fields | 28 |
| the workers' `memmove` and `memcmp` | 26 |
| flushes; compactions | 26; 22 |

So we made five small changes. None changes a stored format, a result or any fuel.

## The changes

1. **A straight loop over integers counts its turns beforehand.** The jump at its end was a step of its own, and looked at the range and the fuel on each turn. It applies to any `for` over a range whose body has no branch.
2. **Young files keep their index blocks,** in a sixteenth of the cache's memory. A read passes up to 23 runs only to ask their filters, and each cost a lookup in the shared cache.
3. **A flush sorts keys by the bytes in which they differ.** It sorted by the first 15, which keys such as `order-0001234/567` nearly all share with their neighbours.
4. **The leader leaves its latest small writes unsorted.** It put every key in a tree, although few are ever asked about. [Decision 952](952-one-busy-depot.md) has the list's length.
5. **A scan hands its range over in stretches.** The cache holds a range as the machine takes it, without the table's prefix in each key. An overlay cuts it only where it has a change.

## Together

`waypoint night --places 600 --state mix --visit money --total-rows 20000000 --clerks 6000 --errands 50 --seconds 15`, with `WAYPOINT_CACHE=100MiB`, so that the cache has the same share of the rows as in the full night.
The builds had the profile `quick`, and ran alternately on 32 cores. The newer also had [decision 951](951-a-queue-slows-only-its-batches.md), and left 256 changes unsorted. No night had a violation.

| | 78fc5a50 | with the changes |
|---|---|---|
| µs a hop | 947 · 957 · 881 | 845 · 820 · 850 |
| hops/s | 25,380 · 24,494 · 27,538 | 27,793 · 28,745 · 27,892 |
| p99 of reads at the busiest depot, ms | 23 · 100 · 27 | 203 · 21 · 21 |
| p99 of writes there, ms | 340 · 702 · 165 | 700 · 277 · 335 |

By the medians that is 11% less CPU and 10% more hops. The older build's first two runs waited 7 to 9 s for the host's CPUs, and the others under 3, so **the gain may be nearer the 4% of the last pair.**
One night of each build had a second with a quarter of its usual hops, and those have the long tails. We did not trace that. The nodes used 24 cores in all six.

## Each by itself

The changes were not timed apart. These are sums of the functions that each one touches, in µs a hop, from two profiles of each build. The machine's load was two to three times its cores, so every figure is inflated.
The last row is of code that did not change, and shows the noise.

| | before | after |
|---|---|---|
| 1. the loop over integers | 81 · 95 | 72 · 71 |
| 2. the shared cache, and finding blocks | 15 · 20 | 13 · 17 |
| 3. sorting backlogs | 21 · 27 | 12 · 12 |
| 4. trees and comparisons on the node's thread | 43 · 46 | 41 · 37 |
| 5. the workers' scans, copies and comparisons | 65 · 72 | 62 · 65 |
| the interpreter and decoding rows | 74 · 84 | 80 · 79 |

Only the first and the third are clearly beyond the noise.

## Wrong guesses

- We expected stretches to save 12 µs or more, and saw about 5. We suspect that a scan's time goes on bringing its 26 KB into the core's cache, which one large copy must do too.
- We expected to find something in the interpreter. A row's fields are already decoded only when they are read, and decimals and dates are already packed. We changed nothing there.

## Not tried

- A loop for each kind of step, where a body has only one. It would suit the night's own arithmetic, and few other programs.
- Copying a base's unchanged blocks without compressing them again. Where the disk is short, zstd is about 6% of a full night.
- Any change to when runs are merged. That needs nights of many minutes to judge.
