# DN13. A partition's deferred trigger ran unchecked on PostgreSQL 13 and 14

**How it showed.** Its write to a foreign table committed.

An independent tester (a model) found it.

**The cause.** Before version 15, a partition's copy of a trigger is `tgisinternal`, which the driver took to mean a foreign key's. Only version 15 was tested.

**The fix.** A trigger is the server's own only if its function is too. `WAYPOINT_POSTGRES_BIN` chooses the server for the tests.

**The tests.** `a_foreign_write_is_refused_in_the_deferred_trigger_of_a_partition`, in `crates/cli/tests/cluster/foreign_tables.rs`, which can fail only on those versions.

**What it cost.** Nothing.
