# A flush can delete a range

## The problem

`table drop --force` deleted 4,096 rows in each command. Two million rows had not gone after 18 s, and an interruption left part of the table. A forgotten batch's keys left the store over sixteen flushes.

| option | why not |
|---|---|
| Number each table, and let compactions filter out dead numbers | The list of dead numbers must be stored, and pruned. |
| Cut each run in two at the range | A compaction that is under way no longer matches its inputs, and 600 places that drop a table make thousands of runs. |
| **Note the range as a hole in each run that it meets** | Chosen. A compaction applies the holes that came while it ran to its output. |

A flush first clears some prefixes, and then sets keys. So a table that is dropped and made again between two flushes needs no new name.
The manifest lists the holes. To bound their number, a range under 128 KiB is deleted key by key.

One record now drops a table at a place. Dropping 3 million rows at 20 places took 0.07 s, and 8 s later a node's store had gone from 220 MB to 9 KB.
Places still drop one by one: if the node that was asked dies, some keep the whole table until the request is repeated.

## Queues

A table jumped over the store's deletions only at the start of a scan. We ran a queue of 500,000 rows with one row that stays at its head, taking 20 jobs with each scan.
A job took 157 to 217 µs, against 32 to 42 for a queue without that row. Each shard of the engine now remembers the gaps that scans have crossed, wherever they lie, and a job takes 28 to 41 µs. All three are from a busy machine.

Deleting a flushed row still reads the store at every replica, to find the row after it.

## Damage

- The manifest names its node, so another node's store is set aside like a damaged one.
- A stored value that cannot be decoded stops the node as a failed read does. It used to panic, which could fail an agent instead.
- Scrubbing went through the files by rising id, one every 10 s. A store that made files faster than that never came back to its old ones. A round now ends at the last id that it began with.

## Reads from a hung disk

A quiet node runs replicas on its own thread, so a read that hangs makes it seem dead, and others take over. We left that.
Handing every run to the pool is not enough, because the node's thread waits for running replicas at each new map. The node would also have to announce hung reads as it does hung writes, or it would stay alive with leaders that do nothing.
