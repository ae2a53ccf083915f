# The path of a row

## The problem

A money visit scans 195 rows and writes ten. In a profile, that took about a third of the nodes' CPU, outside the program itself.

## What each change gains

These are µs a hop, by `perf record -g`, of `WAYPOINT_CACHE=16MiB waypoint night --places 600 --visit money --total-rows 2000000 --agents 2500`.
One night of each binary ran at the same moment, on eight cores of a very busy machine, so all the figures are high, and a tenth is within the noise. The engine used zstd throughout.

| part | change | ec7a2887 | after |
|---|---|--:|--:|
| rows to values | A row is first read as if it had the last row's fields. Objects are made directly in their slots. | 100 | 67 |
| applying writes to four states | Rows in memory are a B-tree, so a write to a copy costs one path. The tables keep running totals. | 53 | 47 |
| moving onto a new base | The comparison skips shared pages. | 11 | 5 |
| flushing | [The new files](280-sorted-files.md) | 46 | 36 |
| scanning files | the same | 137 | 123 |
| compacting | the same | 96 | 101 |

In earlier nights that ran one after another, reading by the last row's fields gave 67 µs against 89, and making objects in place then 60.

A program still pays for every field of a row. Objects that are decoded only when touched would need a new kind of object throughout the machine, and the night's visits touch three fields of five.

## Loads

The leader looked up each written row's old size twice. A client's writes now share one scan. The client's runtime has up to six threads, and checking JSON no longer builds two searchers for each value.
These were not timed one by one.

Loading 3 million of the night's rows at 20 places, each node wrote 3.1 to 3.2 bytes for each byte of keys and values, log included (`write_bytes` in `/proc`). Its store then took 73 bytes a row.

## Falling behind

A node paused its places once its unflushed changes reached three flushes, or 288 MiB. We estimate that a night of 39,000 hops a second holds about 230 while it keeps up.
The limit is now a tenth of the node's memory, between three flushes and eight. We have not seen the old limit stop a night.
