# CN10e. A transaction that conflicted with itself, or stopped its server, was tried for ever

**How it showed.** These were left of [CN10c](CN10c-more-calls-that-never-ended.md): a constant 40001 from outside PL/pgSQL, and a crash with `restart_after_crash = off`.

It was a known issue, which a reviewer (a model) had read from the code.

**The cause.** Only a `raise` in PL/pgSQL counted as the transaction's own doing, and only crashes under one postmaster did.

**The fix.** Any conflict counts that the server's own concurrency control has not raised, and every conflict if the database has `dblink`. It reaches the program after ten timeouts. Bounding all conflicts would fail a long transaction that short ones starve for a while. With that setting off, crashes count across postmasters.

**The tests.** `a_transaction_that_always_conflicts_with_itself_gets_the_error`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** In a database with `dblink`, or behind a foreign server, five minutes of nothing but real conflicts raise 40001 too.
