# OU5. Blocks that ran at once put a node in a loop of crashes.

**How it showed.** With 32 agents that each held 150 MB inside a block, a node of 4 GiB restarted 16 times in 40 s.

**Found by** an independent tester (a model).

**Cause.** Rehearsals ran on threads of the driver's own, and kept their machines while they waited. Only the number of connections limited them.

**Fix.** A rehearsal that is not quick runs in the pool for long steps. If it holds over 16 MiB, it needs bytes of an allowance, or one of a few turns, to wait for the database (`outside/src/advance.rs`). Without either it rolls back, and waits for a turn.

**Test.** `blocks_that_hold_much_memory_take_turns` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** Large blocks run a few at a time. A block that computes may wait behind long steps while it holds locks.
