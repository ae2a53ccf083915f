# The engine has its own sorted files

## The problem

The real night stores 300 million copies of rows, and the machine for it has 24 GB of disk. `lsm-tree`'s files offer only LZ4, and took 96 bytes for a row of the engine's benchmark: 29 GB.
In a profile of money visits over 2 million rows with caches of 16 MiB, that crate and the engine also took a tenth of the CPU. Each scan parsed its cached blocks again, and each written entry took two allocations.
We already used only undocumented parts of the crate, under our own manifest ([166](166-shards.md)).

## The design

A file is a tree of blocks, three deep, in which each parent has its children's checksums. A block is cached decoded, with whole keys. Its Bloom filter lies in its index entry.
The cache is `quick_cache`, which `lsm-tree` uses too. Compactions use LZ4, and zstd once the free space is under four times the store.

## Figures

`cargo bench -p waypoint-engine -- ROWS`, with the range of three runs. The old design is commit ec7a2887, and zstd throughout is e2c1cea6.

| 8 million rows, idle machine, alternating | `lsm-tree` | ours, zstd |
|---|---|---|
| bytes on disk for a row, after the load | 96 | 66 |
| bytes written for each byte loaded; changed | 2.08; 1.71 | 1.66; 1.38 to 1.39 |
| load with compaction, thousand rows/s | 628 to 682 | 630 to 773 |
| changes with compaction, thousand rows/s | 619 to 711 | 722 to 793 |
| a scanned row, skewed; uniform, ns | 226 to 278; 267 to 318 | 238 to 334; 369 to 433 |
| a get, skewed; uniform, µs | 5.4 to 7.0; 10.1 to 11.0 | 6.0 to 8.2; 15.1 to 20.7 |

So zstd took all the CPU that the format had saved, and made reads slower. That is why it is used only when room is short.
The next table has the thread's CPU time in place of the clock, and fewer reads. Each pair ran at the same moment on a busy machine.

| 4 million rows | `lsm-tree` | ours, LZ4 |
|---|---|---|
| bytes on disk for a row, after the load | 104 | 100 |
| load with compaction, thousand rows/s | 743 to 785 | 1,096 to 1,194 |
| changes with compaction, thousand rows/s | 515 to 568 | 785 to 850 |
| a scanned row, skewed; uniform, ns | 242 to 317; 225 to 335 | 193 to 235; 266 to 300 |
| a get, skewed; uniform, µs | 6.8 to 8.9; 12.5 to 14.6 | 5.5 to 7.5; 12.9 to 15.0 |

**The gain is moderate:** either writes that are half as fast again, or 30% less disk. We kept the new files for the disk's sake.

## Wrong guesses

- We expected a scanned row to take 40 ns once nothing was decoded. Reads are bound by the latency of memory instead. A scan finds a block of the index and one or more of data in each of up to five runs, and each costs several dependent misses of the processor's cache.
- Blocks of 4 KiB in the upper runs made no difference beyond the noise, in two pairs of runs. Three runs at most in place of five wrote a quarter more, and read no faster.
- With the `zstd` command on the night's rows, a trained dictionary saved under 1% of the room, and blocks of twice the size 2%.
- Huge pages left a money visit at the same CPU: 1,251 µs against 1,252, in one pair of nights on a busy machine.

Not tried: a cache of merged ranges. Each flush of a place would empty it, and we estimate that only half of the scans would hit it.
