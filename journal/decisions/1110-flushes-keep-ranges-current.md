# Flushes keep the cached ranges current

## The problem

Steps spent 112 µs a hop reading the store in the full night, and 95 in a later one on the same four machines. Nearly all of it was waiting for memory.
A hit in the cache of merged ranges ([430](430-a-store-that-works-for-its-readers.md)) still searched every newer run, read a block from most, and copied the range twice. The range was lost whenever its base was rewritten.

The profile also showed a quarter of the scans' time passing the cache by. A shard begins at its first key, so the first range of a table began in the shard before it. Only ranges within one shard were cached, and in the night that first range is the busiest.

## The design

- **A flush notes its changes in the cached ranges that they fall in,** and the next reader applies them in place. A hit reads no run. Compactions and shards no longer matter to the cache, so runs and shards have no versions.
- **A get uses the cached range that it lies in.**
- **A block of data is read as it is stored.** Only indexes are decoded.
- **A search of one run waits for memory about half as often.** A run knows its index blocks, and a file owns its descriptor. An eighth of the cache, not a sixteenth, is for indexes that files keep.
- **A full cache takes a range only at its second scan in a short while,** and remembers a quarter as many of the items that it threw out.

## Figures

`cargo bench -p waypoint-engine` now has the night's rows, ranges and hub, and makes the same visits each time. Figures are for a visit at three replicas, in the second half of the run.
Variants ran side by side on a very busy machine, once each unless there are two figures. Times are within a tenth, and bytes within 5%. A node's reads cost about twice these, since its caches are colder.

| each against the row before | µs | requests | KB read |
|---|--:|--:|--:|
| before | 45 | 2.55 | 23.9 |
| flushes keep ranges current, which adds 1.4 µs to flushes | 40 | 2.38 | 23.3 |
| *the benchmark's quiet groups now wait to flush:* before | 38 · 45 | 2.39 | 22.1 |
| the same, with blocks read as stored and cheaper searches (not timed apart, and in a busier minute) | 35 | 2.37 | 23.4 |
| a second scan to get in | 31 | 2.02 | 20.0 |
| a shorter memory of what was thrown out (by itself: 31 µs and 20.0 KB) | 28 · 32 | 1.90 | 18.4 |
| reads weigh twice as much against merges | 30, beside the 32 | 1.69 | 17.3 |

| other shapes, µs a read | before | after |
|---|--:|--:|
| all ranges equally busy | 50 | 41 |
| single rows | 8.7 | 7.2 |

These are whole nights, with the changes of [1111](1111-cheaper-merges.md) and [1112](1112-saving-room-by-what-is-left.md) too. They are µs a hop, from profiles. Scans include the leader's overlay, which is about 11.
On the four machines each row is a window of about 70 s in a night with 100 million rows, early in it, and the shares are scaled to 900 µs a hop. So a gain shows less than in full. No night that reached its end had a violation.

| | scans | gets | flushes | compaction | trimming | all |
|---|--:|--:|--:|--:|--:|--:|
| four machines, before | 77 · 77 · 80 | 17 · 16 · 18 | 26 · 23 · 26 | 82 · 119 · 95 | 1 · 1 · 4 | 203 · 236 · 223 |
| ranges kept current, blocks copied, commits shared | 69 | 22 | 30 | 36 | 2 | 158 |
| nearly all the changes, in another night | 55 | 16 | 27 | 43 | 9 | **149** |
| the old store, in the next window of that night | 72 | 20 | 24 | 78 | 1 | 194 |
| one machine, 20 million rows, 120 places, a roomy disk: before | 101 | 33 | 24 | 26 | 7 | 191 of 1,014 |
| nearly all the changes, just before that | 55 | 18 | 26 | 20 | 6 | 126 of 838 |

The last pair is one run each, and the machine was busier for the old build: the rest of its hop cost 16% more. **The aim was under 100 µs, and is missed.**

## What failed

| | |
|---|---|
| Ending a block where the keys' common prefix changes, so that a scan reads no foreign rows | 9% fewer bytes read, the same time, and 7% more for compactions |
| Not caching the blocks that a range shares with its neighbours | No difference |
| Lending the cache's room to indexes as they need it | Not run. `quick_cache` rounds its memory of evicted items down at each change of size, so that would wear away |

**We guessed that hits were the cost,** and that this design would halve the reads. They were a third. The cache holds about a tenth of the rows that a node leads, so 30 to 40% of scans miss, and each miss costs 100 µs or more.

## What stands in the way

With Zipf 1.0 the benchmark's cache could at best miss 35 to 38% of scans, if it knew their odds, and it now reads about as much as that would. So only a larger cache misses less.
With 1 GiB in place of about 400 MiB, misses on the four machines fell from between 28 and 39% to 17%, in single windows. We kept the size, because steps have been promised that memory.
A miss is then about four requests to the kernel and the decompression of 35 KB.
