# CN8. A block's own failure was tried again for ever

**How it showed.** A block that read a table, altered it and read it again never ended.

An independent tester (a model) found it.

**The cause.** The server refused the kept statement, and the driver took that for a lost connection. It also took a block's own `lock_timeout` for a conflict, and a statement beyond the timeout for a frozen server.

**The fix.** No statement is kept. The other failures reach the program ([decision 532](../decisions/532-which-failures-can-pass.md)).

**The tests.** `a_block_can_read_a_table_before_and_after_altering_it` and `a_failure_that_a_transaction_brings_on_itself_is_raised`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** A block that has met a lock timeout makes one more round trip for each statement of its later runs.

**What is left.** A function that always raises 40001, and a statement that crashes the server, are still tried without end.
