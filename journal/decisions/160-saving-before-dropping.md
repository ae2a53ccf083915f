# Saving a place's tables before they are dropped (N4)

## The problem

The guide said to dump a depot's tables, and then run `place retire --drop-tables`. Agents that were still there wrote between the two, and their confirmed writes were dropped with exit 0.

## Options

| | | |
|---|---|---|
| Dump after the last agent has left, and then drop | Clients, and agents elsewhere that hold a `resource`, can still write to a closed place. | Unsafe. |
| Refuse all writes at a closed place | The remedy for `holds_rows` is to delete the rows, which is a write. An interrupted command would also leave clerks stopped for good. | Not built. |
| Compare a hash of all rows | The leader's thread would hash the whole place for each try. | Not built. |
| Keep the saved revision in the map | It survives a change of leader, but needs a replicated count of writes, and a new field in the map. | Not built. |
| **Keep it in the leader's memory** | A revision is a random number for the leadership, and the tables' existing count of changes. Nothing stored changes. A new leader knows of no save, so the command saves again. | Chosen. |

The revision alone is safe, but a place that is written to all the time would never be saved. So each answer in the stage `saving` also makes writes wait for 5 s, and the command asks every second.
`saved_tables.rs` has three clerks and a remote agent write without a pause, and finds every confirmed write in the files.

`"drop_tables": true` over HTTP still drops unsaved rows, as its documents said. The command no longer sends it.

A save must fit in one leadership. That is seconds for today's tables. If tables come to take longer than the time between two crashes, move the revision into the replicated state.
