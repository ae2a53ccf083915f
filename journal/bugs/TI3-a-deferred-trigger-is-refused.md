# TI3. A deferred trigger that granted on a schema, or defined a function, got 42501. ca691e6b committed it.

**Found by** an independent tester (a model).

**Cause.** Since the fix of TE4, the guard counted every write to `pg_proc` and every update of `pg_namespace` during the commit. Its cursor has an older snapshot, so it cannot see the new rows.

**Fix.** If those counts have risen, it looks at the `xmax` of our own rows, which an old snapshot does show. `to_regproc` ignores snapshots, and so finds an overloaded name.

**Test.** `a_deferred_trigger_may_grant_on_another_schema` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** One more look at the catalog, for transactions with deferred triggers.

**What is left.** Such a trigger is still refused if `pg_proc` is hidden, or if the transaction has switched to a role that may not use the schema `waypoint`.
