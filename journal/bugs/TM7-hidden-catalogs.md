# TM7. In a database that hid `pg_locks` or `pg_proc` from the role, every insert failed, or nothing connected. ca691e6b worked there.

**Found by** an independent tester (a model).

**Cause.** The inspection before each commit read those catalogs, and `resource bind` never tried it.

**Fix.** Eight catalogs have stand-ins, which err on the safe side. `resource bind` tries the inspection, and names a right that is still missing.

**Test.** `hidden_catalogs_are_done_without_or_refused_at_the_binding` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** A new connection makes one more round trip. Without `pg_proc` or `pg_foreign_data_wrapper`, reads store receipts.
