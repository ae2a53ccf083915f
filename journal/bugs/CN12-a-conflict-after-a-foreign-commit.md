# CN12. A conflict after a foreign commit repeated the foreign write

**How it showed.** A serializable block wrote a local and a foreign row, and met a conflict as it committed. The foreign table got two rows.

A review of the fix of CN5 found it.

**The cause.** `postgres_fdw` commits the other server before the database's last check for conflicts. The driver then ran the block again.

**The fix.** Such a commit raises `InDoubt`. So does one that a foreign server refuses when several take part.

**The tests.** `a_conflict_after_a_foreign_server_has_committed_does_not_repeat_its_write`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** The program sees the conflict. Without a two-phase commit, it cannot be hidden.
