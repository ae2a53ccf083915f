# TR14. A foreign write whose commit was cancelled raised `SqlError`, although the foreign server had committed.

**Found by** an independent tester (a model).

**Cause.** The driver listed the routines that can fail after a foreign commit, and lacked the one for cancellations.

**Fix.** Every class of error that can come at any moment now gives `InDoubt`, as does a wait for the lock on notifications.

**Test.** `a_foreign_write_whose_commit_is_cancelled_is_in_doubt_but_one_that_is_refused_is_not` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** Such an error gives `InDoubt` in a deferred trigger too, when nothing has committed yet.
