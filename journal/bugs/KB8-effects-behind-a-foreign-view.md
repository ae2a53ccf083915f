# KB8. A read of a foreign view notifies, or writes on a third server

**How it showed.** Both effects committed on the other server, and would again whenever the transaction ran again. They were what [decision 830](../decisions/830-no-foreign-write-commits.md) had left.

**Found by** the model that made that decision, and an independent tester (a model), who added that a pooler may drop a server's `options`.

**Cause.** A server that was read-only by its options was never asked anything, although its own foreign servers need not be read-only. And no question covered notifications.

**Fix.** Every server that can be asked now is (`outside/src/postgres/foreign.rs`). A read-only one must really be so or have written nothing, and any foreign table that it has used must be read-only in turn.
A second question follows the functions of the views that the transaction has locked there, and refuses the read if one leads to `notify`.
Rolling back every transaction that only reads was not taken. It would lose the effect with no sign, and cannot help one that also writes.

**Tests.** In `crates/cli/tests/cluster/foreign_tables.rs`: `a_write_on_a_third_server_…`, `a_write_is_refused_on_a_server_that_only_its_options_call_read_only` and `a_notification_behind_a_foreign_view_is_refused`.

**A first version refused harmless reads,** which an independent tester (a model) showed. It took the label `'Notify party'` for a statement, and counted a table's rules, a materialized view, and any function of the same name.
Comments and literals are now left out, only a view's own rule counts, and a name is followed only if one function has it. The test has each of those.
It also took 36 ms for a read of a read-only server that had taken 12, and grew the catalogs. So a session trusts such a server for 10 s once it has shown that no read at all could have an effect there.

**Cost.** Any other transaction that reads a foreign table makes ten temporary ones, where it made five, or none for a read-only server. A view whose function notifies only sometimes is always refused.

**What is left.** PostgreSQL shows a pending notification to no query, and `postgres_fdw` passes on no notice. So one is missed if its SQL is put together at run time, or if it comes from a policy, a `begin atomic` body or an overloaded function. So is any effect that the other server has gained in those 10 s.
A read-only server that cannot be asked is still trusted, since refusing it would break the setup that release 0.4's manual advises. So is a fourth server. `a_notification_that_a_foreign_view_puts_together_is_refused` is expected to fail.
