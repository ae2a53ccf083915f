# KB8. A read of a foreign view notifies, or writes on a third server

**How it showed.** Both effects committed on the other server, and would again whenever the transaction ran again. They were what [decision 830](../decisions/830-no-foreign-write-commits.md) had left.

**Found by** the model that made that decision, and an independent tester (a model), who added that a pooler may drop a server's `options`.

**Cause.** A server that was read-only by its options was never asked anything, although its own foreign servers need not be read-only. And no question covered notifications.

**Fix.** Every server that can be asked now is (`outside/src/postgres/foreign.rs`). A read-only one must really be so or have written nothing, and any foreign table that it has used must be read-only in turn.
A second question follows the functions of the views that the transaction has locked there, and refuses the read if one leads to `notify`.
Rolling back every transaction that only reads was not taken. It would lose the effect with no sign, and cannot help one that also writes.

**Tests.** In `crates/cli/tests/cluster/foreign_tables.rs`: `a_write_on_a_third_server_…`, `a_write_is_refused_on_a_server_that_only_its_options_call_read_only` and `a_notification_behind_a_foreign_view_is_refused`.

**Cost.** A transaction that reads a foreign table makes nine temporary ones, where it made five, or none for a read-only server. A view whose function notifies only sometimes is always refused.

**What is left.** PostgreSQL shows a pending notification to no query, and `postgres_fdw` passes on no notice. So one is missed if its SQL is put together at run time, or if it comes from a policy or a `begin atomic` body.
A read-only server that cannot be asked is still trusted, since refusing it would break the setup that release 0.4's manual advises. So is a fourth server. `a_notification_that_a_foreign_view_puts_together_is_refused` is expected to fail.
