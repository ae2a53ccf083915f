# 530: Clean sessions and fresh statements

## The problem

What a statement meant depended on who had used its connection before. Testers showed it with a function's temporary table (CN1), inferred types (CN2), changed columns (CN8) and the literal `'now'` (TB5).

## The options

| for statements | |
|---|---|
| Keep those whose parameters all have declared types. | Wrong: literals are fixed at parsing too. |
| Parse, bind and run in one round trip, with `query_typed`. | The driver must see the inferred types before it writes a list, and the columns before the statement runs. By its source, the library also looks up an unknown type while rows are waiting, which can deadlock. Not built. |
| **Parse each statement anew, and then run it.** | Two round trips. |

| for sessions | |
|---|---|
| A new connection for each transaction. | The only complete reset, but a process and a login each time. Not built. |
| `discard all`. | It removes the statements that tokio-postgres keeps for looking up types, and the library cannot be told. |
| **The parts of `discard all`, but for plans and prepared statements.** | The same query counts the prepared statements. If SQL has changed them, the connection closes. |

A waiting transaction used to be sent right behind the last one's commit ([392](392-the-speed-of-transactions.md)). That has gone, because the reset must be confirmed first.

## The cost

A visit of the night makes eight round trips instead of four. These are the medians of the server's own log for 500 blocks of two statements, from one run on a heavily loaded machine, with PostgreSQL 15.

| | ms |
|---|--:|
| `begin`, running the two statements, the slot and `commit` | 0.34 |
| parsing and planning them | 0.24 |
| [the inspection](531-asking-what-a-transaction-did.md) | 0.46 |
| the reset | 0.23 |

## Checks

The tests of sessions, passwords and databases pass with PostgreSQL 15 and 18.6. With 13.23, all do but that of TB15. By hand, through pgbouncer 1.18, the reset, the trace of a notification and the end of an overdue statement worked too.
