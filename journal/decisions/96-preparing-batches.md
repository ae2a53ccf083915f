# 96. Preparing batches while the log syncs

## The problem

One thread encoded, checksummed, deduplicated, wrote, synced and freed segments, in series. Once a node ran its replicas on many threads, that thread was hardly ever idle. With three
nodes it spent 23% of its time preparing frames at 4 KiB, and 37% on the mix, and the disk had nothing from that node meanwhile.

## The design

Encoding, checksums and deduplication do not depend on the frames before them. So a batch of 64 KiB or more is *handed over* to a pool, with one thread for every three cores,
and is also queued for the log's thread as before. The result is kept in a `OnceLock`, so whichever thread reaches the batch first prepares it. A frame takes the
first batch in the queue, and those behind it up to the first that is still waiting for the pool.

- A small batch, and every batch on a machine of one or two cores, takes the same path as before. A lone write crosses no extra thread.
- The format has not changed, and a frame is still written only after the one before it is synced.
- A thread that deduplicates may read a segment that is freed and overwritten meanwhile. A segment's number is never used again, so the log's thread checks those numbers before it
  writes, and writes the frame in full if one has gone. The tests of crashes now prepare batches several frames ahead, and pass 10,000 seeds.

We did not move the sync to a second thread instead. A lone write would have crossed two more threads, and all the preparing would still have been on one.

The profile also showed the index, at about a quarter of the log's thread. Each freed segment scanned every live entry twice, and each search of the one large map missed the cache.
The index now has a map for each group, and counts each group's entries in each segment.

## Figures

Three nodes, 600 places and 4,096 agents in flight, for 6 s, on a 32-core machine that did nothing else. The variants ran in turn from one binary, and all have the new index.

| night | | thousands of hops/s | CPU a hop, µs | of which the log's thread, and the pool |
|---|---|---|---|---|
| 4 KiB | no pool | 112 · 129 · 119 | 174 · 155 · 164 | 14 |
| | pool | 120 · 127 · 138 | 166 · 159 · 157 | 10 and 8 |
| | **pool, deduplicating from 4 KiB** ([95](95-deduplication-again.md)) | 136 · 141 · 142 | 168 · 162 · 161 | 9 and 20 |
| mix | no pool | 66 · 70 · 66 | 270 · 258 · 263 | 28 |
| | pool | 76 · 86 · 88 | 268 · 255 · 249 | 14 and 20 |
| | **pool, deduplicating from 4 KiB** | 93 · 89 · 88 | 247 · 253 · 258 | 13 and 31 |

At 4 KiB a node's log now syncs about every 2 ms, while a hop takes 25 ms.

## What went wrong

- The first version wrote a frame in full whenever it referred to a segment that new entries may no longer refer to, although that segment still existed. An agent keeps referring to its
  oldest copy, so this happened often, and the mix wrote 23 KiB a hop instead of 17.
- The first version also waited for every queued batch to be prepared. With the lower threshold, that took a quarter of the log thread's time.

## Looked at, and left

- **Copying live items** on the commit path. We expected this to matter. Freeing segments took at most 5% of the thread's time, and copied under 1 MB a second, because the groups had
  checkpointed in time. A node with large, unchanging checkpoints will copy more.
- **`O_DIRECT`, and starting writeback early.** The first was slower and the second no clear gain, in the test of the disk in [95](95-deduplication-again.md).
- **The transport.** Its threads take 27 µs a hop at 4 KiB and 70 on the mix, with the HTTP API. No connection's thread is the limit, and the profile is flat. As shares of all CPU at 4 KiB, waking and
  switching threads takes about 4%, copies in user space 2.6%, the cipher 1.7%, and the kernel's copies 1.5%. `ring` already uses the processor's vector AES. `rustls` copies each received
  record out of its buffer even through its unbuffered interface, so saving more than one copy would take a record layer of our own.
- **Two network threads instead of four** saved 2 to 3 µs a hop at 4 KiB, but the mix fell to 81,000 and 79,000 hops/s.
