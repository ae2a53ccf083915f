# Keeping agents' SQL from the slots

## The problem

Statements were refused by their words. `select run('delete from waypoint.slots')`, with a function that executes its argument, got through.

## The options

| | |
|---|---|
| Privileges alone. | They cannot be the default. A role that creates the schema owns it, cannot give it away, and can grant itself anything. A superuser needs no grant. |
| Look in `pg_locks` before each commit. | It takes all the server's lock partitions, and misses deferred triggers. Not built. |
| Compare the table's counters of blocks before and after. | They are reset at times that we cannot see. Not built. |
| Forced row security. | It would cover reads, but a superuser ignores it, and the owner's `pg_dump` fails. Not built. |
| **A trigger that looks at `current_query()`, and functions with their owner's rights.** | A function cannot change the client's statement, and an agent's statement cannot name the schema. So by default no hidden write gets through, even a superuser's. |

An owner can still read the table or drop the trigger from inside a function. The driver now needs only `usage` on the schema, so an administrator closes that by owning it.

## The cost

One `pgbench` client ran each variant in one transaction, 8,000 times, with `fsync` off. These are µs above `select 1`, from one run.

| using a slot | |
|---|--:|
| a bare `update` | 15 |
| the earlier function | 34 |
| with its owner's rights and a fixed `search_path` | 28 |
| that, with the trigger | 49 |

The trigger's condition then had two comparisons, and now has one.
