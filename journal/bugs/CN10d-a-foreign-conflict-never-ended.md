# CN10d. A conflict that a function at a foreign server always raised was tried for ever.

**Found by** a review.

**Cause.** The driver knew a function's `raise` by the error's routine, which `postgres_fdw` and `dblink` replace with their own.

**Fix.** They pass on the error's context, whose first line names the `RAISE`. Such a conflict has the same minute as a local one ([decision 731](../decisions/731-when-only-time-can-tell.md)). A limit on all foreign conflicts would be simpler, but would fail agents that only contend for a row.

**Test.** `a_foreign_servers_conflict_reaches_the_program_only_if_a_function_keeps_raising_it` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** A foreign function that asks for a retry for over a minute on end now fails its transaction.

**What is left.** A real conflict is tried without limit, even if the transaction causes it itself through a second connection. So is one that another language, or another kind of foreign server, always reports.
