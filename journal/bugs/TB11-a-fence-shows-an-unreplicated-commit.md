# TB11. A fence showed a commit that the synchronous standby lacked.

**How it showed.** An agent returned a row that was gone after the failover.

**Found by** an independent tester (a model).

**Cause.** The fence began by ending its slots' sessions. PostgreSQL makes a commit visible at once if its wait for a standby is ended.

**Fix.** The fence first commits its epoch, which waits for any such commit, and only then ends sessions. Before that, it ends only those that have held a slot for half a second while waiting for their client.

**Test.** `a_fence_does_not_show_a_commit_that_waits_for_its_standby` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** Three more round trips for a fence.
