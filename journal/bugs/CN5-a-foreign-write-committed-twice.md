# CN5. A write to a foreign table committed twice

**How it showed.** The answer to one commit was lost, and the foreign table got two rows. So did a function's notification.

An independent tester (a model) found it.

**The cause.** A transaction with no local id was taken to have no effect, so it left no receipt.

**The fix.** Before each commit, the server is asked about each kind of effect. The slot is used unless it rules them all out ([decision 531](../decisions/531-asking-what-a-transaction-did.md)).

**The tests.** `a_write_to_another_server_happens_once_if_the_answer_to_its_commit_is_lost` and `a_functions_notification_is_sent_once_if_the_answer_to_its_commit_is_lost`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** One more round trip for each commit. A read of a foreign table now writes a receipt, as does every transaction in a database that has `dblink`.

**What is left.** `postgres_fdw` has no two-phase commit. A crash between the foreign commit and the database's own is [CN5b](CN5b-a-crash-repeated-a-foreign-write.md).
