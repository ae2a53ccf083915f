# What large tables were measured to do

Each figure is one run of a `quick` build with three nodes, on part of a 32-core machine whose load was 60 to 200. No memory limit was enforced, so the files fitted in the page cache. No night had a violation.

| | target | seen |
|---|---|---|
| The plain night over 15 million rows (2 GB) with caches of 64 MiB, against 700,000 rows | 90% | Side by side: 9,860 hops/s against 9,040, and 313 µs a hop against 301. One after the other, with other work beside the first: 6,440 against 14,460, and 299 µs against 221 |
| Memory of all nodes in that night | 2 GB | 0.9 to 1.3 GB. While loading, each node peaked at 0.9 to 1.1 GB |
| Every place serves after all nodes are killed, with a depot of 1.4 GB | 3 s | 1.0 s |
| A wiped node catches up with that depot | | 4.6 s. The longest hop took 55 ms |
| The same through a kill of each end | no other depot waits 0.25 s | 7.0 s. The longest hop took 398 ms. The benchmark does not say at which depot, and the killed node led others too |
| The stores after a table is dropped and agents delete a million rows | | from 83,416 KiB to 2,176, when we looked after 90 s. In a second run, from 280,608 to 7,060 in 17 s |

The commands are `waypoint night --places 600 --state 4KiB --total-rows N`, `benches/pages.py --gigabytes 1.4 snapshot restart` and `benches/tables.py --rows 1000000`.
The two comparisons of nights disagree because the machine's load changed. In the profiles of the first, large tables added about 15 µs a hop for reads and 3 for compactions.

## Rereading the engine

We reread the engine for ways to lose data, and found none. These were the suspects:

| suspect | why it is safe |
|---|---|
| A shard splits or vanishes while a flush is being written | The flush's runs are cut again at the commit. |
| A range is cleared while a compaction runs | Its holes are applied to the output. A newer run is not among the inputs. |
| The directory's sync fails after the manifest's rename | The files of both manifests stay, and the node stops. |
| A compaction drops part of a forgotten generation, and after a restart that is taken for a snapshot's remnant | A remnant is compared by digests, so any content will do. |
| A known gap outlives a flush into it | A commit always copies the shard, and a copy knows no gaps. |
