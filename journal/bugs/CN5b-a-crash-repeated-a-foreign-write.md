# CN5b. A write to a foreign table was repeated if the database crashed between the foreign server's commit and its own.

**Found by** a review: it was what the fix of CN5 had left.

**Cause.** `postgres_fdw` has no two-phase commit, so the slot said that nothing had committed.

**Fix.** An intent is committed first. The next fence turns it into `InDoubt` ([decision 661](../decisions/661-intents-for-foreign-writes.md)).

**Test.** `a_foreign_write_is_not_repeated_if_the_database_fails_before_its_own_commit` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** Each such transaction opens a second connection, and makes a second commit. Each fence makes a few more round trips. Neither was timed.
