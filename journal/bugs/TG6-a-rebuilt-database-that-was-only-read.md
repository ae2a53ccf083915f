# TG6. A database that agents only read needed `resource resume` after each rebuild.

**Found by** an independent tester (a model), before any release had it.

**Cause.** The fix of OU4 created slots only at the first fence.

**Fix.** A fence creates them as long as nothing may have committed.

**Test.** `a_database_in_which_nothing_has_committed_needs_no_resume` in `crates/cli/tests/cluster/attempts.rs`.
