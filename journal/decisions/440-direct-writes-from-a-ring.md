# 440. The log writes directly, from a ring of huge pages

## The problem

A busy node's log kept up to 400 MB in the page cache, which the store needs. Deduplication read its candidates back from there, so under a memory limit it found less.
The log's thread was seen waiting for pages ([420](420-the-real-night-at-full-size.md)). Direct writes had been tried twice, and lost a third of the rate, for no known reason ([30](30-log-under-load.md), [95](95-deduplication-again.md)).

## Why direct writes were slow

Three processes each overwrote a file of their own, and synced after every write. These are µs for a write and its sync, of time and then of CPU, from one run on a shared virtual machine. The direct rows include a copy into their buffer.

| | 16 KiB | 128 KiB | 1 MiB |
|---|--:|--:|--:|
| through the page cache | 249, 78 | 347, 107 | 1,115, 272 |
| the same with `RWF_DONTCACHE` | 259, 89 | 407, 110 | 7,301, 358 |
| direct, from ordinary pages | 246, 54 | 420, 91 | 2,004, 259 |
| **direct, from huge pages** | 232, 50 | 296, 55 | 955, 150 |
| the same with `O_DSYNC` for the sync | 243, 43 | 305, 62 | 914, 144 |

So the buffer's pages decide it. Our reading is that each scattered page is a separate piece for the disk, while the page cache has large folios.

## What was built

- **Frames are assembled in a ring of huge pages,** and written directly from there. A file system that refuses that gets ordinary writes. The format is unchanged, and every frame is still synced, so [bookmarks](190-bookmarks.md) mean what they did.
- **Deduplication compares bytes in that ring,** with no system call and no copy. It now applies from 4 KiB on every node.
- **Live items are prefetched** one commit before their segment is freed. The bytes that a deduplicated item refers to are not.
- The index appends entries to a list, and a batch has one buffer for its small values.

These four were measured only together. The nights had 600 places and lasted 4 s, or 7 s when paced, on 32 idle cores with the profile `quick`. `1b833eff` and `9e6d45c5` ran in turn. The latter has a switch for [deltas](441-deltas-between-nodes.md), which are off here. None had a violation.

| three nodes | before | after |
|---|---|---|
| 4 KiB, µs of CPU a hop | 229 · 218 · 206 | 221 · 206 · 199 |
| the mix | 302 · 308 · 280 | 294 · 282 · 275 |

That is 3 to 6% of a hop, where halving the log's cost would have been 7%. Such short nights still pay for the first use of the ring and of the files.

The next figures are with deltas. At 40,000 hops/s of 4 KiB, the p99 fell from 13.8 · 12.6 · 12.0 ms to 9.2 · 9.3 · 8.1, against a goal of 6. The bytes written fell from about 12 KB a hop to 7.4.
Without deltas, and with batches handed over only from 400 KB, it was 8.9 · 7.8 · 7.9. We did not tell those two apart, and kept neither.

## Under a memory limit

Three nodes shared one limit and eight cores of a busy machine, for money visits of the mix over 2 million rows. These are single runs of 10 and 14 s. The later binary has deltas too. Rates were the same within 4%.

| | 4 GiB, before | after | 1.6 GiB, before | after |
|---|--:|--:|--:|--:|
| the logs in the page cache, MB | 1,230 | 0 | 380 to 460 | 0 |
| the processes' memory, MB | 1,100 to 1,280 | 1,310 to 1,510 | 860 to 990 | 910 to 1,080 |
| written a hop, with the store's, KB | 35 | 28 | 46 | **61** |

**A node with very little memory writes more than it did.** In the last column its ring has about 8 MiB, which is less than the agents in flight. While rows were loaded there, the processes filled the limit, and the logs' threads read 300 MB. We did not find what they read.
A larger least size for the ring would probably help, but was not tried.

## Wrong guesses

- We suspected that the log read evicted pages before it overwrote them. In the third column its threads read only about 70 MB in all, a small part of what they overwrote. Copying live items is the likelier reader.
- We took the first use of a huge page to be cheap. In a night of 3 s it was 4% of all CPU, on the log's thread. Another thread now gets each new page.
