# Rows in a long night

## The problem

A money visit cost 964 µs with small tables and about 1,400 with 40 million rows. At full size the files also outgrow the page cache, so each request to read may wait for the disk.
The engine's benchmark made only twenty flushes, and so never showed the state in which a night spends its time.

It now runs a node's share of a night, with a flush for each two seconds, and reports what a visit costs at all three replicas. Requests and bytes are counted by the kernel.
**Times are a thread's CPU on a very busy machine, and a sixth is within their noise.** Each variant ran once, beside the others in its table.

## Which runs to merge

A merge took in the next older run only if that was no larger than all above it. So a shard nearly always had five runs of similar sizes, each with a copy of the busy rows.
These are the last two thirds of 450 flushes over 2 million rows, with files of 64 MiB. Commit 4b2ea4d6 has the constants as knobs, and 162d7044 the old design.

| runs at most | size ratio | scan: requests | scan: KB read | scan: µs | compaction: KB written | compaction: µs |
|--:|--:|--:|--:|--:|--:|--:|
| old design, 5 | 1 | 3.8 | 38 | 61 to 68 | 13.2 to 13.8 | 37 to 38 |
| **5** | **3** | 2.6 to 2.7 | 25 to 26 | 42 to 52 | 12.3 to 13.1 | 36 to 49 |
| 5 | 4 | 2.3 to 2.4 | 23 | 42 to 43 | 13.9 to 14.0 | 44 |
| 4 | 2.5 | 2.8 | 27 to 28 | 46 to 49 | 14.9 to 15.6 | 39 to 42 |

With files scaled down to give as many shards as a full night has, a ratio of 3 in place of 1 took requests from 5.9 to 4.5, and the store from 322 MB to 268.

## The other changes

| change | by itself |
|---|---|
| A range of up to 64 KiB is read in one request | 3.8 requests to 3.4 |
| A decoded block is one allocation, and a merge stays in one block for as long as it can | nothing beyond the noise |
| A cached block's keys are all touched before the search, so that the processor fetches them together | 63 to 69 µs a scan, to 59 to 61 |
| Blocks of 2 KiB in runs that are not compressed | 40 KB read to 32, but 0.3 requests more. We took 4 KiB |
| When room is short, zstd is for bases only | not timed |
| Up to 8,192 files stay open, in place of 384 | not timed. A full night has more than 384 |

In nights over 5 million rows with caches of 32 MiB, `perf` gave a step's table operations 87 µs a hop before, and 67 to 70 after. But the whole hop went from 646 to between 506 and 542,
with other changes and another load on the machine. So their share fell only from 13.5% to 13.0. Those nights lasted half a minute, which is too short for runs to pile up.

## An hour

`cargo bench -p waypoint-engine -- 3000000`, at 528f2851. The store had 211 MB after the load, which wrote 1.74 bytes for each byte.

| minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|--:|--:|--:|--:|--:|--:|
| scan, µs | 52 | 62 | 54 | 53 | 55 | 54 |
| scan, requests | 4.4 | 4.5 | 4.5 | 4.5 | 4.5 | 4.5 |
| flushes and compactions, µs | 79 | 109 | 91 | 91 | 93 | 91 |
| the same, KB written | 19.5 | 21.3 | 21.4 | 21.3 | 21.3 | 21.3 |
| store, MB | 268 | 267 | 265 | 269 | 268 | 268 |

That is flat, but far from the roofline. To read and decompress a visit's rows from one run would take about 15 µs, and its changed rows are 4 KB at three replicas.

## Waiting for the disk

A worker that missed the page cache left its core idle. The engine now tries each read with `RWF_NOWAIT` first, and tells the pool if it must wait. The pool may then start another task.
With the store's files dropped from the page cache twice a second, one pair of nights made 3,680 hops/s before and 4,970 after. The machine was overloaded, and the second binary also had one pool for replicas and steps, so this is weak evidence.
A replica that reads a row by itself still holds up its place meanwhile.

## Garbage on a half-full disk

At full size, with stores of 12 GB on disks of 24, a node purged its whole store for minutes, and again after each restart. Between purges, garbage could stop launches.
Once the free space is under twice the store, the node now rewrites the dirtiest shards until the upper runs are under an eighth of the bases. That needs no state. Growth causes a purge only with under 1 GiB free.

| zstd bases, 153 MB after the load | store, MB | compaction, µs |
|---|--:|--:|
| not trimmed | 205 to 214 | 73 to 89 |
| **trimmed** | 198 to 199 | 91 to 97 |
| trimmed, and runs compressed from a quarter of the size | 183 to 184 | 116 to 130 |

## Wrong guesses

- We expected trimming to bound the disk at an eighth more, and its first test failed for that. Upper runs are compressed less, and a file that shards share stays until half of it is unused. The test now allows a quarter, over ten flushes.
- We suspected that emptying those shared files caused many rewrites. Not doing so saved only 6% of the bytes.
- Blocks of 16 KiB in bases made a scan read a quarter more.
- Applying writes to four states waits for memory, so we prefetched each page of rows, and each block's values (8a607ce8). In one pair of nights, writes took 29 µs either way, and scans 71 against 67.

Not tried: more runs for shards that nobody reads. Most shards hold both places that the node leads and places that it follows, so we estimate a gain of 10 µs a hop.
