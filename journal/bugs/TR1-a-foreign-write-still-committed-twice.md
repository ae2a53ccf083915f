# TR1. A foreign write committed twice if the database was cut off, or the node killed, just after the foreign server's commit.

**Found by** an independent tester (a model).

**Cause.** A fence took an intent for harmless unless the database had crashed, or the driver had seen the commit fail. A commit can fail with neither.

**Fix.** An intent names its transaction, and is harmless only while that is still open ([decision 661](../decisions/661-intents-for-foreign-writes.md)). A driver that knows that nothing has committed withdraws it.

**Test.** `a_foreign_write_is_not_repeated_if_its_node_never_hears_that_the_commit_has_failed` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** A node that dies between an intent and its commit now gives `InDoubt`, although nothing was written.
