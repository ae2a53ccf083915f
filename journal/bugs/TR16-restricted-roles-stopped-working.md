# TR16. Three kinds of restricted role that worked with ca691e6b hung, or could not connect.

**Found by** an independent tester (a model), before any release had it.

**Cause.** The driver had come to need two of the server's functions, and a second connection for a foreign write.

**Fix.** It does without `pg_stat_get_bgwriter_stat_reset_time()`.

**Test.** `a_role_needs_no_right_to_the_servers_statistics` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** For such a role, a statement that crashes the database is tried for ever.

**What is left.** `pg_postmaster_start_time()` is how a failover is noticed under load (CN3). We know no stand-in that every role may call, so `resource bind` asks for it by name. A foreign write still waits for its second connection, and `a_foreign_write_needs_only_one_connection` is expected to fail. Committing the intent on the same connection, between two runs, was thought through and not built: if the second run ends without a commit, the intent outlives its call, and a later fence reports a commit that never was.
