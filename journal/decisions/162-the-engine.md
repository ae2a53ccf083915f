# The engine: `lsm-tree`, read through its files

## The problem

A place keeps all its data in memory, and rewrites it at each checkpoint. It needs an ordered store on disk, with the Raft log as the only write-ahead log. `lsm-tree` had survived kills in a prototype. Power cuts and full disks were untried, and no other engine had been timed.

## What reading its source found (version 3.1.14)

| finding | what `crates/engine` does |
|---|---|
| Every read takes a lock that a flush or compaction holds while it syncs the manifest. A hung disk would hang readers of cached data. | A snapshot holds the files themselves, and takes no lock. This uses parts of the crate that are public but undocumented, so the version is pinned. |
| Its snapshots are sequence numbers, so one old reader keeps every later version's files and every overwritten value. | The same change removes this. An old snapshot keeps only its own files, which a test checks. |
| It does not check its manifest, and without the file `current` it begins a new tree on top of the old files. | Both are checked before it is opened. |
| A flush that meets a full disk leaves its files until the next start. | They are removed at once, unless the manifest on disk may list them. |
| A failed flush of a memtable stays visible to readers. | There is no memtable. A batch is sorted, and ingested as files. |

## Faults

Each run of the tests has 25 kills and 25 power cuts of ext4, with flushes and compactions side by side; 120 flushes and compactions with 0 to 88 KiB free; a flipped bit in each of the last 200 bytes of every file, and in 20 others; and every file removed or cut short.
All passed at the first try, which was suspicious, so the power cuts were run again under `eatmydata`. They then failed at once, with 0 flushes found of 11 confirmed.

## Against RocksDB

`cargo bench -p waypoint-engine`: 20 million rows of about 130 bytes in 100 groups, flushes of 500,000 rows, a cache of 64 MiB, LZ4 and blocks of 4 KiB. One thread does everything, on an idle AMD EPYC whose page cache holds the files. Three alternating runs each.
RocksDB had no log, and the same filters and indexes. Its version of the crate is commit 5ae99866.

| | `lsm-tree` | RocksDB |
|---|---|---|
| load, flushes alone, thousand rows/s | 1,497 to 1,742 | 651 to 914 |
| load, with compaction | 275 to 341 | 189 to 262 |
| bytes written for each byte loaded | 3.33 | 3.19 |
| skewed changes, with compaction, thousand rows/s | 229 to 284 | 179 to 256 |
| bytes written for each byte changed | 3.29 | 2.81 |
| a get, skewed, µs | 7.7 to 10.0 | 9.2 to 13.8 |
| a get, uniform, µs | 11.7 to 16.0 | 13.2 to 17.8 |
| a scanned row, skewed, µs | **0.87 to 1.08** | **0.42 to 0.51** |
| a scanned row, uniform, µs | 0.56 to 0.63 | 0.42 to 0.49 |
| opening, ms | 2.5 to 3.1 | 14 to 28 |

`lsm-tree` stays. It writes faster, and needs no C++.

## What this says about the work to come

- **Scans are the weak point.** A visit of 275 rows would spend about 260 µs here, of the 450 that a whole hop may take. We had guessed that busy ranges would be the cheaper ones. They are dearer, probably because their rows are in every run, and the merge passes over each old version. Larger blocks, fewer runs and a cache of merged pages are all untried.
- **A million rows a second needs compaction on three or four threads,** or loads that it need not rewrite.
- A skewed get costs nearly as much as a uniform one. The cause was not traced.
- Nothing deletes a dead generation yet.
