# TG10. A place that had committed nothing in a shared database created the schema there while its dump was still to be loaded. `pg_restore` then exited 1, and the agent failed in the empty database.

**Found by** an independent tester (a model).

**Cause.** Such a place cannot tell that database from a new one, or from one that is only read and has been rebuilt (TG6).

**Fix.** Before it creates a missing schema, its node asks whether any place has committed there ([decision 662](../decisions/662-whose-database-is-empty.md)).

**Test.** `a_place_that_has_not_used_a_shared_database_waits_for_its_dump_too` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** While the schema is missing, its calls also wait for any place that is down. `resource resume` ends that wait.

**What is left.** The fix begins with format 14. It does not see another cluster's commits, or those of a place that names the database by another address.
