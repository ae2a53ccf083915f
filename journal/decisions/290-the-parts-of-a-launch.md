# A launch record's parts have keys of their own

## The problem

A launch record was one value ([170](170-everything-that-grows-is-a-map.md)). One message to a launch with a full mailbox, or with 100,000 children, read all of that from the store into four states, and the next flush wrote it again.

## Choices

Only the last was built.

| design | verdict |
|---|---|
| Maps nested inside the record. | Few call sites change. But a rebase, a deletion and a handover would each need a second, nested form, and a record would still be handed over whole. |
| Move only the large, immutable things: messages and output. | It leaves the children. |
| Seven more maps at each home, whose keys begin with the launch's number. | Flushes, snapshots and handovers need no change. `main`, arguments up to 4 KiB and the newest output stay in the record, so an ordinary launch still has one key. |

Each message now names its sender, which replaces the runs of senders that credits kept. Outside calls that wait left the header too.

## What it gains

`tests/transcripts/large_launches.rs` counts it. A launch has over 1 MB of mail, children, failed states, arguments or output. A message to it then takes under 100 KB of the home's memory, and its flushes write under 200 KB. Before, each flush wrote the whole record. Time was not measured.

## What is left

- An outcome is one value, so a launch's output, reports and leftovers are all in memory as it ends. A launch's share of a place therefore still goes by memory.
- The record keeps its holds, its trace, its leftovers, and 48 bytes for each sender that has unreceived mail.
- A loss recovery now skips the ended launches that do not concern the lost place. It still changes the record of every running launch in one entry.
