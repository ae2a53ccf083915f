# KB23. After a failover, a deadline waits for a database that is down

**How it showed.** A node and its database went down together. Calls that had sent no commit did not raise `TimeoutError` until the database was back.

**Found by** the model that built deadlines, as a cost of [decision 920](../decisions/920-deadlines.md).

**Cause.** Nothing told the new leader which calls had come as far as a commit.

**Fix.** From format 16, a transaction with a deadline is marked just before its commit ([decision 1221](../decisions/1221-a-call-is-marked-when-its-host-is-ready.md)). One with no mark ends on time.

**Tests.** `a_block_times_out_although_its_node_has_died_and_its_database_is_out_of_reach`, in `crates/cli/tests/cluster/deadlines.rs`. In `crates/place/tests/transcripts/deadlines.rs`, `a_transaction_that_has_sent_no_commit_times_out_…` and `a_commit_is_still_settled_…`.

**Still open.** To wait for the mark costs a commit of the place, with the locks held. That cut the rate on one row to a quarter, which is EE7. So at a busy database a transaction is marked when it begins, and those under way at a failover still wait.
