# 733: What the drivers assume

## The problem

The drivers' assumptions had been tested against one version of PostgreSQL, and not read against anybody's documents.

We read the passages below in the manual of PostgreSQL 15, in `pgbouncer(5)` of 1.18, and in the source of hyper 1.13.1. Of RFC 9112 we read section 8. The IETF's draft on `Idempotency-Key` we saw only as quoted by others.

## What held

| assumption | source |
|---|---|
| A parsed text is one statement, and a procedure cannot end a transaction block. | Protocol, "Extended Query"; `CALL` |
| The reset has each part of `discard all`, but for plans and prepared statements. | `DISCARD` |
| `pg_current_xact_id_if_assigned()` gives a transaction no id. | System information functions |
| Locks last to the end, unless their subtransaction is rolled back. Predicate locks last longer. | Explicit locking; Transaction isolation |
| `trace_notify` reports to a client at `debug1`. | Developer options |
| `lock_timeout` applies to each lock, and `statement_timeout` to each statement. The server ends idle sessions and idle transactions. | Client connection defaults |
| Every `synchronous_commit` but `off` waits for the local disk. | Write-ahead log settings |
| A role may end the sessions of roles that it belongs to, but no superuser's. | `pg_terminate_backend` |
| A crash resets the statistics. | Cumulative statistics |
| `postgres_fdw` commits with the local transaction, and has no two-phase commit. | `postgres_fdw` |
| Our tag fits in `application_name`. | Logging settings |
| pgbouncer pools by session, and resets with `DISCARD ALL`, by default. | `pool_mode`, `server_reset_query` |
| hyper gives a request back only if it never began to write it. | `try_send_request`, and the three places that do so |
| hyper reports a short body as `UnexpectedEof`, and bad chunks as `InvalidInput` or `InvalidData`. | `proto/h1/decode.rs` |
| A response is incomplete without its stated length, its last chunk, or else the closing of its TLS. | RFC 9112, section 8 |

## What did not

| found | what we did |
|---|---|
| A service may answer 409 to a repeat while it works on the first request. | [OU9](../bugs/OU9-a-repeat-returned-its-own-conflict.md) |
| Pooling by transaction gives each transaction another session. `bind` accepted that, and 211 of 1,500 launches then committed within the time that we watched. | `bind` refuses it if two connections get one session. |
| A block may rely on `lock` coming before its snapshot. | [730](730-asking-for-a-statements-kind.md) keeps that. |
| `track_activities` and `track_counts` can be off. | The guide asks for both. Nothing checks them. |
| `restart_after_crash` can be off. | [CN10c](../bugs/CN10c-more-calls-that-never-ended.md) states the limit. |
| `tcp_user_timeout` does nothing on a Unix socket. | Nothing. The next fence ends a frozen node's transaction. |
| What a serializable transaction has read may be invalid if it does not commit. | Nothing. A program that rolls back and keeps its variables gets what any client would. |

## Checks

By hand, through pgbouncer 1.18 pooling by session, 1,500 blocks each committed once while each of three nodes was killed in turn.
The 57 tests of sessions and databases, and the driver's own, pass with PostgreSQL 15 and 18.6. With 13.23, all do but that of a frozen node's idle connection, which needs version 14.
