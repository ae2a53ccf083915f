# CF12. A block that sets `application_name` is not ended at its deadline

**How it showed.** The block raised `TimeoutError`, but its statement went on and kept its locks until the binding's `timeout`. If it had also turned `statement_timeout` off, it was tried for ever.

**Found by** an independent tester (a model), from the code.

**Cause.** The driver finds its transactions in `pg_stat_activity` by that name.

**Fix.** The server reports each change of the name, so the driver uses the current one with the process's id. When it drops a renamed run, it ends that itself, since no fence would find it.

**Tests.** `a_statement_that_timed_out_is_ended_at_the_server` and `a_statement_that_outlasts_the_timeout_is_ended_although_…`, in `crates/cli/tests/cluster/deadlines.rs`.

**Cost, and what is left.** One connection for a moment. If the node dies, or one statement both renames and hangs, only the server's `timeout` ends it. It can never commit.
