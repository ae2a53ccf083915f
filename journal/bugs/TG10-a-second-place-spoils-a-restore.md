# TG10. A place that has committed nothing in a shared database creates the schema there while its dump is still to be loaded. `pg_restore` then exits 1, and the agent fails in the empty database.

**Found by** an independent tester (a model).

**Cause.** Such a place cannot tell that database from a new one, or from one that is only read and has been rebuilt (TG6).

**Fix.** None yet: this is open. No transaction is lost or repeated.

**Test.** `a_place_that_has_not_used_a_shared_database_waits_for_its_dump_too` in `crates/cli/tests/cluster/attempts.rs` is expected to fail.
