# CB10. A deferred exclusion constraint is checked with the driver's `search_path`

A deferred exclusion constraint was on a function that calls another by its bare name. A transaction that had the constraint checked again at its commit worked in psql. In an agent it raised `SqlError` 42883, "function tidy(text) does not exist".

**Found by** an independent tester (a model).

**Cause.** `inspect` in `outside/src/postgres/inspection.rs` replaces the path, the role and the lock timeout before the commit. `before_triggers` puts them back only if the transaction holds a table with a deferrable trigger that is not internal. The second half of [CB7](CB7-a-lock-timeout-is-ignored.md) has the same cause.

**Test.** `deferred_checks:exclusion` in `tests/cases/`. Its control names the function's schema. `a_deferred_constraint_is_checked_with_the_transactions_search_path`, in `crates/cli/tests/cluster/sessions.rs`, shows it too.

**Fix.** The commit has the transaction's settings if any deferrable trigger may run, also one of the server's own.

**Cost.** See [decision 1043](../decisions/1043-definitions-newer-than-the-snapshot.md).
