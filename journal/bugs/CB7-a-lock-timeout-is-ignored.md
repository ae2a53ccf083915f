# CB7. A transaction's own `lock_timeout` is ignored in two cases

A transaction's own `lock_timeout` is promised to raise 55P03. With a binding's `timeout` of 2 s and a `lock_timeout` of 3 s, the agent instead waited for all of the 12 s that the row was locked, and then committed. With the default binding, that goes for `'30s'` and `'1min'`. The same happened with a `lock_timeout` of 1 s, when the wait was that of a deferred foreign key.

**Found by** an independent tester (a model).

**Cause.** The statement's timeout comes first. `for_program` in `outside/src/postgres/transaction.rs` sees that the statement was held up by a lock, and runs the transaction again, with a new `lock_timeout` each time. At a commit, `inspect` replaces the program's `lock_timeout` with the driver's, and `before_triggers` puts it back only for triggers that are not internal.

**Test.** `sql_errors:long-lock-timeout` `sql_errors:lock-timeout-at-commit` in `tests/cases/`. The controls have a shorter `lock_timeout`, and a key that is checked at once. `a_lock_timeout_holds_although_it_is_long_or_the_wait_is_in_the_commit`, in `crates/cli/tests/cluster/sessions.rs`, shows it too.

**Fix.** The run after a statement that was held up has the transaction's lock timeout added to its statement timeout. The commit has the transaction's settings if any deferrable trigger may run, also a foreign key's.

**Cost.** A lock timeout that is longer than the binding's `timeout` ends the wait late by that `timeout`.
