# 830. No foreign write commits

## The problem

[Intents](661-intents-for-foreign-writes.md) made a foreign write happen at most once, unless a replica that lacked the intent took over (FW1). They needed a second connection (TR16).
They also missed a deferred trigger's write, and a function behind the other server's view, since both were found by the locks that a transaction held before its commit.

## The options

Only the last was built. Writes were never in question: they are refused, and the cursor that already checks deferred triggers now looks at foreign tables too. Reads were the hard part.

| a read through `postgres_fdw` | |
|---|---|
| Commit it, as before. | A view's function can commit twice. |
| Roll it back. | That function's write is then lost every time, with no sign. A transaction that also writes here cannot be rolled back. |
| Refuse it, as `prepare transaction` does. | It is safe, and breaks every program that only reads. |
| Ask the other server for its transaction's id. | `postgres_fdw` ships no volatile function, and no view says which row of `pg_locks` is the reader's own. |
| **Allow it if the server is read-only by its options, or if its `pg_stat_xact_all_tables` shows no write. Otherwise refuse.** | Chosen. The question goes through a temporary foreign table, in a savepoint. |

Those counters can include an earlier transaction that was rolled back, so a refusal is first tried again on a new session.

## What is left

The counters do not show a notification, or a write that the other server passes on to a third. They are empty with `track_counts = off`. [A later change](../bugs/UH1-a-second-look-at-the-drivers-and-csv.md) closed the last two.
A fence still honours an intent of release 0.3.
