# TM13. SQL's `prepare s1 as …` failed its transaction. ca691e6b committed it.

**Found by** an independent tester (a model).

**Cause.** tokio-postgres gives its statements such names. The name could be taken, and the inspection took any such name for a forgery.

**Fix.** The inspection checks that the driver's own statements are still there. After a collision, the transaction runs again on a new session, where the driver's names are others.

**Test.** `sql_may_prepare_statements_with_any_name_but_cannot_replace_the_drivers` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** A program that prepares such a name twice runs twice before it gets its error.
