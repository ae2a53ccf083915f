# DN14. A migration hid a foreign table from the check

**How it showed.** An insert waited for a migration that replaced its table by a foreign one, and then committed there.

An independent tester (a model) found it.

**The cause.** The check read the catalog in the transaction's snapshot. The server itself uses the newest catalog. A new deferred trigger was hidden in the same way.

**The fix.** A transaction that has used a foreign table which its snapshot lacks runs again. The check after the triggers is made for every table that may have one ([decision 1043](../decisions/1043-definitions-newer-than-the-snapshot.md)).

**The tests.** `a_foreign_write_is_refused_although_a_migration_…`, in `crates/cli/tests/cluster/foreign_tables.rs`.

**What it cost.** A serializable write to a table with foreign keys or other triggers costs the server about 1.7 ms more, where a single insert cost 2.1 ms.
