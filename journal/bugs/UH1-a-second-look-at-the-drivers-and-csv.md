# UH1. Some foreign writes still committed, and three kinds of value changed silently.

**Found by** an independent tester (a model), on real nodes, after the fixes of [830](../decisions/830-no-foreign-write-commits.md) to 843. The tests are in `foreign_tables.rs`, `bodies.rs`, `two_readings.rs` and `rolling/from_its_json.rs` in `crates/cli/tests/cluster/`.

| | what happened | fix |
|---|---|---|
| UH1 | An insert into a foreign table committed if the transaction then dropped that table, since its lock matched no row of the catalog. | A transaction that has deleted a row of `pg_foreign_table` is refused. |
| UH2 | A write behind a foreign view committed if the other server had `track_counts = off`, or passed it on to a third. | That server's `pg_stat_activity` and `pg_locks` say whether our session has a transaction id, or has used a foreign table. |
| UH3 | Two deflate streams gave only the first. The plain text `3500`, labelled `br`, gave an empty body. | Bytes beyond a stream's end are damage. |
| UH4 | If a spreadsheet dropped a guard's apostrophe, the key loaded with an invisible U+2060 in front. Saved in Windows-1252, it loaded as `'?+44`. | The mark alone is a guard. The other is refused until `--apostrophes` settles it. |
| UH5 | While a node of 0.3 led, a new program read the JSON string `"7"` and wrote back `7`. That node took OID 8 for any text. | New programs send OIDs that it refuses in a write. |

No spreadsheet was run for UH4. The test writes the changed guards itself.

## Finding our own session on the other server

No function can be called there, and no view marks the reader's row. But a foreign table's `fetch_size` becomes part of the statement that `pg_stat_activity` shows. So a random size names the session.

| also considered | why not |
|---|---|
| Refuse every transaction that has an id there, and delete the counters. | `select … for update` gets an id too, and is harmless. |
| Refuse if any session there has a lock on a foreign table. | Others' work would refuse ours. It is used only if our session cannot be found. |
| Refuse every view that calls a function. | It would catch `pg_notify`, and most harmless views too. |

For UH5, sending 4 for a `str` and 5 for `None`, as old programs do, would give the right message on 0.3. But a new node could then not tell which rule the program has. So they are crossed.

## What is left

- A notification that a foreign view sends leaves no trace that a reader can see, and a read-only server allows it.
- A server that is read-only by its options is not asked. A view on a third server behind it can still write, unless that one is read-only too.
- A node of 0.3 refuses a bare `str` or `None` as JSON only in a transaction that writes.
