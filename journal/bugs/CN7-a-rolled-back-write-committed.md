# CN7. A block ran again inside its own open transaction

**How it showed.** A block read over 16 MiB, and then computed in a `finally`. Its second run saw the first one's insert, and committed it.

An independent tester (a model) found it.

**The cause.** With rows unread, `roll_back` sent nothing, and counted on the connection being closed. The loop that runs a block again kept it.

**The fix.** A session knows whether it is clean, used or closed. Every run ends in one function that resets or closes it, and only a clean one is kept or pooled.

**The tests.** `a_second_run_of_a_block_meets_nothing_of_the_first`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** Nothing beyond the reset of CN1.
