# TG1. Large agents that updated one row starved the holder of its lock. Eight of 60 ended in a minute.

**Found by** an independent tester (a model), before any release had it.

**Cause.** In the first fix of OU5, a block needed a turn for each statement, and those that waited for its lock could keep all the turns.

**Fix.** No block waits for a turn inside its transaction, and one of up to 16 MiB needs none.

**Test.** `blocks_that_hold_much_memory_take_turns` in `crates/cli/tests/cluster/attempts.rs`.
