# A checkpoint is a flush to the store

## The problem

A checkpoint wrote a place's whole state into the log, so every place had to fit in memory, and the log had to be five times as large as all of them. Three modules existed only to cope with that.
The engine ([162](162-the-engine.md)) and tables above a base ([163](163-tables-above-a-base.md)) were ready, but no node used them.

## Choices

| question | chosen | the other way |
|---|---|---|
| How do groups share a flush? | Each replica decides by itself, and rounds the time up to a tick of 2 s. The node gathers what comes within 15 ms. | Rounds that the node leads would need to know who has yet to answer. |
| What if the store is ahead of the log's record? | The start uses it, if the log has the entry at that position. | Keeping the older state too would need versions of every key. |
| What if they disagree otherwise? | Both are set aside, as a damaged disk. | A store that is ahead of the whole log could serve as a snapshot. But the node would start from a state that it was never in. |
| How does a start tell a whole generation from a half deleted one? | A catalogue in generation 0. Its entry is deleted durably before any key is. | A mark inside the generation may outlive the rows. An old copy of the log would then open a state with holes. |
| How does an idle place let go of old files? | The host moves its base to each new snapshot, for as long as its keys have not changed. | Waking every replica after each compaction. |
| When does deleted space come back? | A purge follows when the live size has halved, when the disk is tight, or when the store is idle. | Compactions go by bytes written, and the deletion of a large row is small. |
| Do reads leave the node's thread? | No. If they hang, the node falls silent, and is replaced like a dead one. | That thread also locks replicas for `status` and for balancing, so a pool alone would not have helped. |

The backstop's child used to close every file. It now keeps plain files, or a step could not read a row there.

## What it costs

The plain night for 25 s, with 600 places on 16 nodes and 32 cores, three alternating runs. The candidate also has the other changes of that hour, of which the small tables in memory matter most.

| | before | after |
|---|---|---|
| thousand hops/s | 69.7, 73.8, 77.3 | 69.1, 72.2, 75.0 |
| µs of CPU a hop | 301 to 333 | 309 to 331 |
| KiB to disk a hop | 18.7 to 19.5 | 17.9 to 18.6 |
| GB of disk at the peak | 9.4 to 9.5 | 11.8 to 12.0 |

So short a night has nothing to gain, and its logs overshoot their budget by the wait for a tick.

## A smaller log

A start reads the whole log, so its largest budget was halved. The same night, later and on a noisier machine, with every node killed after 21 s:

| largest budget | 512 MiB | 256 MiB |
|---|---|---|
| thousand hops/s, outage included | 30.2, 40.1, 43.7 | 39.2, 41.6, 41.7 |
| KiB to disk a hop | 18.0 to 18.6 | 19.3 to 21.1 |
| GB of disk at the peak | 10.6 to 11.3 | 6.6 |
| longest stall, less the 5 s for which the nodes were down | 4.8 to 6.8 s | 3.7 to 4.3 s |

Deduplication reaches half as far, which costs about 7% more writing. The aim of 3 s is missed when 16 nodes read their logs from one disk at full load.

## Wrong guesses

- **A cache of an eighth of the memory.** On a host of 125 GB, a node with 500 MB of rows passed 1,500 MB. With the default capped at 512 MiB, and flushes from 96 MiB instead of 256, it ran in 873 MB and started in 467.
- **Entries and changes weigh the same.** A change exists about three times until it is flushed. An entry costs memory only at a start. So entries count a third.

## Tests

The simulator's store loses unfinished flushes. With `--store-faults` it also fills, or is rolled back, apart from its log. The planted bug `trim-before-the-flush` writes the log's record first.
`tests/cases/store.py` cuts the power of real nodes as they begin a file, and damages the files of a running one.
