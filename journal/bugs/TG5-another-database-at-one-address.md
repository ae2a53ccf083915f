# TG5. After an unbinding, a different database was taken for the former one, and a loss was reported.

**Found by** an independent tester (a model), before any release had it.

**Cause.** The fix of OU6 left the URL's options and user out of a database's location, although either can choose the database.

**Fix.** The location includes them where they do.

**Test.** `a_database_in_which_nothing_has_committed_needs_no_resume` in `crates/cli/tests/cluster/attempts.rs`.
