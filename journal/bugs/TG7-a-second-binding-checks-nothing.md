# TG7. A second `bind` accepted an unusable role, and made no schema.

**Found by** an independent tester (a model), before any release had it.

**Cause.** The fix of OU4 awaited a dump whenever the name was bound already.

**Fix.** The server asks the place whether anything may have committed.

**Test.** `a_database_in_which_nothing_has_committed_needs_no_resume` in `crates/cli/tests/cluster/attempts.rs`.
