# Snapshots, backups and restores in pages

## The problem

A snapshot was the whole state in one packet. A place could therefore hold 3 GiB at most, and a receiver needed several times that in memory. A backup encoded a whole place, and a restore kept all its
pieces in memory until the last.

## What a page is

| option | verdict |
|---|---|
| The engine's own files. | The quickest, but one tree holds all of a node's places, and a backup would depend on the engine's format. Not built. |
| The last checkpoint's keys. | Needs every entry since that checkpoint, which the leader has usually trimmed. Not built. |
| An iterator for each kind of key. | Each new kind would need one. Not built. |
| **The base, with the output of `State::flush` laid over it,** as a stream of bytes that is cut anywhere. | Chosen. It knows no kind of key, and one reader serves snapshots and backups. |

A restore commits pages as records. The new place's flushes pass their keys on to the base, and the last record opens the header.

A salvaged replica used to be copied into a blob after 30 s, in the belief that it would keep the log from being reclaimed. The log copies its few entries forward, so it now stays where it is.

## Faults

A probe in the pages' own lane shows a gap, so a transfer needs no timeout for a page, and goes on after losses and pauses. It begins again after a restart of either end. Comparing hashes of pages, to keep what
the receiver already has, was not built: a busy depot changes nearly every page within seconds.

At first a sender gave its permit back during a silence, and waited for it again afterwards. Its receiver kept its own permit meanwhile, so two transfers could wait for each other for ever. The simulator found that. A permit now only admits a transfer.

Four pages in flight gave about 140 MB/s on a busy machine, even with rows of a megabyte. With sixteen, a gigabyte of those took 3 s instead of 6. So the number now follows the node's memory.

## Avoiding snapshots

Entries were kept for 20 s, and the oldest went first when memory was short. With gigabytes of rows, every longer outage would then copy a whole node. A place of more than a page now keeps its entries until
the node would be replaced. When memory is short, followers elide theirs too, and the entries that would save the fewest bytes of snapshot go first.

The entries that follow a snapshot still wait in the leader's memory, up to a bound. Spilling them to the store would let a busy place catch up over any link.

## Measured

With `benches/pages.py` at cfda09cf, on three nodes that share 32 cores and one disk of 2.1 GB/s. Each figure is from one run.

| | one depot of 2 GB, rows of 240 bytes | five depots, 5 GB, rows of 1,000 bytes |
|---|--:|--:|
| a wiped node catches up, at 5,000 hops/s | 16.5 s | |
| the same, through a kill of each end | 23.2 s | |
| hops meanwhile: p99, and the longest | 18 ms, 882 ms | |
| backup | 141 MB/s | 276 MB/s |
| restore, with its check of every byte | 63 MB/s | 139 MB/s |
| peak memory of the wiped node | 164 MB | |
| peak memory of a restored node | 689 MB | 965 MB |

The longest hop may belong to one of the four kills; that was not separated. A sender's memory rose to about the size of what it read. Its cache was allowed 5 GB, and we take that to be the cause: pages should bypass the cache.

A restore waited for a commit after each MiB. It now sends four at a time, and reads the next meanwhile. The table has not been measured again since that, or since the sixteen pages.
