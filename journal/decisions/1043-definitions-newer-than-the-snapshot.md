# 1043. Definitions that are newer than the snapshot

## The problem

Before a commit, the driver joins the transaction's locks with the catalog, to find foreign tables and deferred triggers. A serializable transaction reads the catalog in its own snapshot, and so misses what a migration has made since (DN14).

## The options

A foreign table is easy. `pg_identify_object` uses the newest catalog, so a transaction that has locked one which its snapshot lacks runs again.

A trigger is not. A table's first one changes its row in `pg_class`, whose `xmax` shows that. A second changes no row that the snapshot has, and no function lists a table's triggers.

| option | |
|---|---|
| Ask on a second connection. | Each commit would need one. |
| `set constraints all immediate` before the check. | It changes the order in which nested triggers run. |
| Check after the triggers at every commit. | It costs every write. |
| **Do that only for a table that has any trigger, or whose row has changed.** | Chosen. With `read committed` the catalog is current, so only a deferrable trigger counts. |

## What it cost

Foreign keys are triggers. For 300 single inserts on one connection to PostgreSQL 15, the server's CPU time for each was, in two runs on a busy machine:

| table | before | after |
|---|---|---|
| plain | 2.06, 2.24 ms | 2.17, 2.12 ms |
| with a foreign key | 2.03, 2.17 ms | 3.68, 3.91 ms |

There is no further round trip. The time was not broken down. A cheaper first check, which only counts the locks and runs the transaction again if a trigger has added one, was not tried.
