# TG2. A commit that waited for a standby held up a new binding, and an unbinding, for ever.

**Found by** an independent tester (a model), before any release had it.

**Cause.** Both wait for commits that were sent, and the driver waited as long as the server was at work.

**Fix.** An attempt that its leader has tried to withdraw is in doubt after one timeout.

**Test.** `a_fence_does_not_show_a_commit_that_waits_for_its_standby` in `crates/cli/tests/cluster/attempts.rs`.
