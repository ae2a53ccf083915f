# The log

## The problem

A node holds from three replicas to hundreds, and a hop waits for a sync on two of its three. The disk that we measured gives
14,000 to 19,000 syncs a second however many processes ask, so a log for each group cannot reach tens of thousands of hops a second.
All of a node's groups must share one log and one sync, and yet trim their parts of it at different times.

## The options

| | synced 4 KiB entries/s, in an earlier spike | |
|---|---|---|
| `raft-engine` | 165,000 | many groups in one file, trimming and recovery included; proven in TiKV |
| `okaywal` | 190,000 | no notion of groups |
| `fjall` | 140,000 | an LSM tree, which would rewrite data that is about to be dropped |
| `redb` | 50,000 | |
| our own, on pre-written and recycled files | 300,000, as a bare file | recovery and purging would be ours to get right |

We took `raft-engine`, because the first version should be right before it is fast. It is behind a few methods (`Log` and `Purger`
in `crates/server/src/log/engine/`), and the tests hold it to `Stored::apply`, so a log of our own can be checked and timed the
same way. That log was built later, and replaced this one: see [25](25-segments.md).

Through our interface, over 600 groups, against appending the same bytes to one file. One run of two seconds each, on a shared
machine with a load average of 30, so only the order of magnitude means anything (`compare_the_log_with_a_bare_file`):

| 4 KiB entries per sync | log, syncs/s | bare file, syncs/s |
|---|---|---|
| 1 | 2,907 | 2,140 |
| 16 | 1,503 | 2,286 |
| 256 | 306 | 266 |

## How it is used

- One thread writes all the batches that are waiting as **one** record, and syncs it. So only the last record can be torn, and it
  is dropped whole.
- Checkpoints and code are entries, each in a region of its own. The engine's keys and values would be the obvious home, but it
  keeps every value in memory, which would double a node's state.
- Files are from 2 MiB (a node with three replicas) to 12 MiB (96 or more). A purge starts at sixteen of them, or at three times
  the size of the checkpoints if that is more. Files are not
  recycled, and after eight idle seconds a log that is mostly garbage is copied to new files, so that the disk returns to its baseline.
- The files are synced when they are opened. A killed process leaves its last write readable but not durable, and the next one
  would have acknowledged it.

## What went wrong

- **Purging beside writing is not as safe as it looks.** The model test failed on its first run, on an assertion inside the engine:
  it copies a group's entries in pieces, and does not expect a write to replace them between two pieces. A new leader does just
  that to a follower's tail. Such writes now wait for the purge to end. After that, 60 seeds of 12 restarts each passed.
- The engine's forced rewrite, which shrinks an idle log, skips the barrier that protects a write under way. We saw that in its
  source, and moved it to the writing thread. A write that ends the idleness may therefore wait for one copy of the live data.
- **One record for many groups is slow to read.** The engine reads and checks a whole record to get one entry, and caches one
  record. Copying entries out of old files, group by group, took 9 s a purge; on a night over 600 places and 8 nodes one log reached
  2.4 GB, and a restarted node had not rejoined after 20 s. Now every group checkpoints before a purge, which leaves little to
  copy, and a start reads entries in the order of the files. In the next run that log was at most 343 MB in four samples, and nodes
  rejoined in 3 to 9 s. The machine was busier and that night ran at half the rate, so the two runs are not a fair pair.
- The first bound, a gibibyte for each node, helped to fill a shared disk. The nodes stopped, and came back when there was room.
- `Engine::sync` does nothing in 0.4.2: it writes an empty batch, and an empty batch returns early.
- `get_used_size` counts every file as full, so by it an empty log looked like garbage for ever.

## Left for later

An entry is copied twice on its way to the file: into a protobuf envelope, and then into the engine's batch. Without recycling,
every sync also commits the file's metadata. A checkpoint that outlives its file is copied once more. Those three are what a log
of our own would save. After the workarounds above, it would probably be no longer than this adapter.
