# 833. Sessions, owners and poolers

## The problems

The name of a custom setting survives every reset, so one owner could see another's (TE6b). And a full pgbouncer accepts a login but holds its first query, so a transaction waited for a new session while its node had free ones (PR27).

## The design

Sessions are opened by tasks of their own, and each goes to the first waiter that it suits, as a freed one does. A session that an agent has used suits only that owner.

That alone would let one node keep all of a pooler's sessions. A pooler shows itself, because the process id of its login is not `pg_backend_pid()`. Such a session is closed after 2 s, or after 0.1 s of idleness.

| not built | why |
|---|---|
| Drop the new connection when a session comes free. | Under load, sessions come free sooner than a login ends, so the pool would never grow. |
| Limit the age of every session. | A direct server would start a process each time, for nobody's gain. |
| Drop the closing of a session after a visible `set`. | The same owner would then read `''` or null by chance. |

Three nodes with 16 connections each made 1,500 inserts in 6.5 s through a pool of 20, and in 5.0 s through one of 60. With 60 both times, they took 6.7 s and 3.8 s. That was one run of a debug build on a very busy machine.
Before, the smaller pool took five to eight times as long.

## What is left

With more busy owners than `connections`, sessions are often closed and opened. A pooler gives its server's sessions to any client, so behind one a setting's name can still reach another owner.
