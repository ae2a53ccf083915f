# 531: Asking the server what a transaction did

## The problem

Two decisions rested on guesses. A transaction used its slot only if it had an id or the word "notify" (CN5). It was checked for touching the slots only if its words were unusual (KN26).

## Whether it has an effect

| | |
|---|---|
| Always use the slot. | The simplest. But every read would write all that it had read to the server's log, up to 16 MiB. `resource resume` would count reads as lost, a read-only block would fail, and `retry` would no longer read again. |
| Run read-only first, and again if the server objects. | A read-only transaction may notify, and a function can catch the objection. |
| Roll back whatever seems to have no effect. | A wrong guess would lose the effect instead of doubling it. |
| **Ask about each kind of effect, and use the slot unless all are ruled out.** | Chosen. The others were not built. |

A local write gives an id, and a foreign table stays locked. No function shows pending notifications, but `trace_notify` makes the server report each one to the client. The reset's `unlisten` is reported in the same way,
which proves for each connection that the reports arrive. Where the server cannot vouch, the slot is used: if the transaction or any function hides such messages, or if the database has a wrapper like `dblink`'s.

An extension in C that acts at commit, with none of these traces, is not seen.

## Whether it has touched the slots

Refusing a role that owns the schema would have refused every binding that followed the guide. [391](391-guarding-the-slots.md) had rejected a look at `pg_locks`, for its cost and because it misses deferred triggers.
We now pay the cost. Replacing a function locks no table, so the inspection also compares the versions of the catalog's rows with those that the session saw before.
If they differ, it rolls back and looks again, to tell an administrator's change from the transaction's own.

Deferred triggers run after the inspection. We first ran them early, with `set constraints all immediate`, and made the commit read-only. That was wrong: it changes when the checks that they queue are made (TE4).
A cursor `with hold` now makes a second check, because a commit runs its query after the triggers. A trigger that closes that cursor gets past it.

## What still goes by words

The early refusals of transaction control ([730](730-asking-for-a-statements-kind.md)) and of the schema's name are only conveniences.
Words can also close a session that would otherwise be reset and reused (TE6), but never the reverse.
