# A store that works for its readers

## The problem

On one machine the real night was bound by its disk ([420](420-the-real-night-at-full-size.md)). The aim was a third of the store's bytes and CPU.
**We got about half of the bytes, and four fifths of the CPU of flushes and compactions.**

We counted what each thread wrote, by the kind of key, in a small night whose places have their full size: 24 places, 4 million rows, 40,000 sleepers and three nodes.
They had caches of 24 MiB and 440 MB of page cache, and were told that their disks were half full.

| KB of keys and values a hop, before compression | flushes | compactions | trimming |
|---|--:|--:|--:|
| rows | 3.1 | 9.8 | 5.0 |
| sleepers, which never changed | 0 | 1.1 | 1.6 |

Images of active agents were nothing there. But with 600 places and a median hop of 265 ms, flushes caught 8.7 KB of them a hop, and compactions wrote 7.4 KB more.
A step's scan also never told the engine its prefix, so it read ahead in every run. The kernel's readahead was off already.

## The design

- **A key's kind comes before its space,** and no shard has two kinds. A place's section of 8 MiB or more ends its shard. The manifest lists the spaces.
- **Reads pay for merges.** Each run counts what readers have spent on it, and runs are merged once that equals the merge's cost. Otherwise they wait until the merge makes them six times as large.
  So a follower's shard may have up to 24 runs, where it had five. The engine knows nothing of leaders.
- **The cache holds merged ranges,** which outlast flushes and all merges but a base's.
- **Filters know prefixes,** so a scan skips most young runs.
- **What compactions write for no reader leaves the page cache,** once the store exceeds a quarter of the memory. When room is short it gets zstd too.

## Figures

That night, for 180 s on a very busy machine, once each. The new binary also has that hour's changes to the log and to places. The log no longer uses the page cache, which helps the steps' reads too.

| a hop | before | after |
|---|--:|--:|
| written by the store, KB | 16.5 | 8.7 |
| read from the disk by compactions, trimming and scrubs, KB | 11.7 | 8.2 |
| read by workers, KB: in all; from the disk | 30.8; 5.1 | 13.5; 0.8 |
| flushes, compactions and trimming, µs | 100 | 81 |
| the stores at the end, MB | 1,440 | 1,556 |

The second night made 60% more hops, whose outcomes explain about 40 MB of the last row.

`cargo bench -p waypoint-engine -- ROWS [thrifty]` now has groups of full size, and sleepers. These are single runs, side by side, in memory. Times are within a sixth.

| a visit, at three replicas | written, KB | compaction: read, KB | compaction, µs | scan, µs | store, MB |
|---|--:|--:|--:|--:|--:|
| 1.2 million rows, plenty of room: before | 20.8 | 22.9 | 44 | 42 | 228 |
| after | 10.7 | 11.3 | 25 | 37 | 225 |
| 2.4 million, room short, uneven groups: before | 22.8 | 25.7 | 70 | 64 | 401 |
| after | 8.9 | 9.4 | 46 | 58 | 404 |

**It costs a new leader something.** Until its reads have caused merges, a scan or a get of rows that it only followed takes 1.4 to 1.7 times as long as before.

The five parts above were built together, and not timed apart. These were, in the benchmark, at several scales:

| change | by itself | kept |
|---|---|---|
| zstd for unread upper runs | compactions write 6.9 KB, then 6.0. The store has 204 MB, then 198 | yes |
| Keys beyond all older runs count as no garbage | a load writes 2.15 bytes a byte, then 2.00 | yes |
| Runs that outlive their file go to a lasting one | 8.0 KB, then 7.0, with 120 uneven groups | yes |
| Each shard's part of the manifest is encoded once | not timed. The manifest had 1.2% of a full night's CPU | yes |
| Growth of 9 in place of 6 | 5 to 9% fewer bytes from compactions, but three such tiers exceed 24 runs | no |
| Reads weigh ten times as much | 4.3 requests a scan, then 3.2, but 4.8 KB, then 7.7 | no |
| Trimming by garbage times age (commit 1728fd9a) | 4.98 KB, then 5.02 | no |
| Emptying files by their age too; a file for each age | 7.0 KB, then 7.2; 7.5 to 7.7 | no |
| A dictionary for zstd, with its command on blocks of 6 KiB | it compresses at 158 MB/s in place of 217, and reads no faster | no |

Commit c754a1a6 has some of the constants as knobs.

## Wrong guesses

- We expected the cache of ranges to make scans several times cheaper. With Zipf 1.0 and a cache of a tenth of the led rows, we now estimate that nearly half of them miss. A miss decompresses the base's blocks, and reads more runs than before.
- We expected growth to cause most merges. With uneven places, many are caused by shared files: a quiet place's run stays when all the others have been merged, and must be moved.
  Never moving them saves 1.8 KB a visit, but takes 12% more disk.
- We calculated that trimming old bases first would save up to a third of the rewriting. Probably most bases are rewritten for being half hidden before trimming reaches them.

## What is left

Bases are rewritten with zstd to keep the garbage small, and that is about half of the remaining CPU of flushes and compactions. It follows from the room on the disk, so no policy removed it.
Not tried: copying a base's unchanged blocks without compressing them again, and storing a changed row as its difference from the old one.
