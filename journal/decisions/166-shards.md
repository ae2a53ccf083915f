# The engine compacts shard by shard

## The problem

Nodes needed four things that `lsm-tree`'s tree does not give: deleting a replica's keys, giving back the room of a huge deleted value, compacting with little free room, and many small flushes that each touch every group.
Its leveled strategy merges every four flushes with a whole level, on one thread. That comes from reading its source; [162](162-the-engine.md) measured only large flushes.

| option | why not |
|---|---|
| A strategy of our own | The trait is public, but its arguments' types are private, so nobody outside can implement it. |
| Its `PullDown` and `MoveDown`, as tiers | The last level is merged whole, which needs room for a second copy of the store. |
| RocksDB | It has all four, but needs C++ and libclang for the README's first command. |
| **Its sorted files, filters and cache, under our own manifest** | Chosen. We already went round its memtable, its snapshots and its manifest's checks. It adds about 700 lines. |

A shard is a range of about 64 MiB with at most five runs. A flush writes one file, which many shards share. Only bases are compressed. Scans read blocks in place.
The same tests of kills, power cuts, full disks and flipped bits passed unchanged. The leveled version is the parent of commit c2ba30f2.

## Figures

`cargo bench -p waypoint-engine`, as in 162. **The new column is one run on a machine with a load of 37, and the old one is from an idle machine.** So only the bytes can be compared.

| | leveled | shards |
|---|---|---|
| bytes written for each byte loaded | 3.33 | 2.80 |
| bytes written for each byte changed | 3.29 | 2.11 |
| a scanned row, skewed; uniform, µs | 0.87 to 1.08; 0.56 to 0.63 | 0.56; 0.50 |
| a get, skewed; uniform, µs | 7.7 to 10; 11.7 to 16 | 14; 22 |
| load with compaction, thousand rows/s on one thread | 275 to 341 | 327 |

We had guessed 0.15 µs a row. Profiles of the benchmark show no hot spot, but comparisons and reference counts, probably missing the CPU's cache. Gets are probably slower, from blocks of 8 KiB and more runs.

In a night of money visits over 10 million rows, the engine and its cache took about 7% of the nodes' CPU, and the flushing and compacting threads 2% each. So it was not tuned further.
During a load the flushing thread took 23%. A batch now packs its rows by space; what that gains was not measured.
