# CN6. A block waited for the locks of its own lost connection

**How it showed.** After a reset that the server did not see, the old session kept its row locked, and the block never ended.

An independent tester (a model) found it.

**The cause.** Only a fence ended old sessions, and none follows a loss before the commit.

**The fix.** The driver ends the lost transaction from a new connection. If it cannot, the server does so after the binding's `timeout`.

**The tests.** `a_block_does_not_wait_for_the_locks_of_its_own_lost_connection`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** One short connection for each that is lost.
