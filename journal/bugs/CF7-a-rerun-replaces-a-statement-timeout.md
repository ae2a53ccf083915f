# CF7. A block's rerun replaces its own `statement_timeout`

**How it showed.** An independent tester (a model) read it from the code. After a long wait for a lock, a block that sets both `statement_timeout` and `lock_timeout` lost the first.

**The cause.** `make_room_for_lock_timeout` set the statement timeout after each statement, whoever had set it last.

**The fix.** It replaces only a value that the driver has set.

**The test.** `a_block_that_runs_again_after_a_long_wait_keeps_its_own_statement_timeout`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** One more round trip for each statement of such a rerun.
