# 662: Whose database is empty

## The problem

A database without the schema `waypoint` may be new, rebuilt, or waiting for its dump. A place that has committed there waits. One that has not cannot tell (TG10).

## The options

| | |
|---|---|
| Only `bind` and `resume` create the schema. | The fix of OU4 came close to that, and stopped the readers of a database that is rebuilt each night (TG6). |
| Run without slots until something writes. | `pg_restore` succeeds, but agents still fail on the missing tables. |
| Ask the other places of the node. | The place that has committed may be led elsewhere. |
| **Ask all places, only while the schema is missing.** | Chosen. The two before it were not built. |

A silent place makes a fence wait, but not a `bind`, so the operator can always go on. A name's first binding asks nobody, so plain work waits for no more places than it did.
