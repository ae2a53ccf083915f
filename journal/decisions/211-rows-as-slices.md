# Rows as slices, and why they are still JSON

## The problem

A scan built one JSON text of all its rows, which the machine then parsed.

## Choices

A scan now gives the machine its keys and values end to end. The machine still parses every field of every row, so the goal of paying only for the fields that a program touches is missed.

To see what a stored binary form could gain at most, we built the same objects from rows that were decoded already. These are medians of three runs on an idle machine.

| µs for 200 rows | JSON | decoded already | CPython |
|---|--:|--:|--:|
| the scan | 61 | 18 | 159 |
| a money visit | 114 | 75 | 232 |

That is about 40 µs of a hop's 1,480, for a second stored form and a conversion for every client. So rows stay JSON.
Dicts that parse themselves on first use were not built. A visit touches every row, and every use of every dict would need a further test.

## Tables

- A write carries the size of the row that it replaces, so replicas do not read their disks to keep totals.
- Small tables stay in memory after a flush.
- A scan jumps over ranges of deleted rows, so a table that is used as a queue is not quadratic ([163](163-tables-above-a-base.md)).
- `Table.items` scans a page at a time.

## Two bugs that lost rows

A leader has a committed state, and a speculative one that is ahead of it. Our random test of `rebase` had only one, and missed both bugs. Neither was released.

- Each state chose by its own size whether a table stayed in memory. When they chose differently, the next flush deleted the leader's rows. The simulator found it. Now only the flushed copy decides.
- A row that the speculative state had changed and changed back left its overlay. When the committed state caught up, the row was taken for deleted. A reader found it. Now `rebase` asks the old base.

`a_table_that_runs_several_flushes_ahead_keeps_its_own_rows` tests both states together.
