# OU5. Blocks that ran at once put a node in a loop of crashes.

**How it showed.** With 32 agents that each held 150 MB inside a block, a node of 4 GiB restarted 16 times in 40 s.

**Found by** an independent tester (a model).

**Cause.** Rehearsals ran on threads of the driver's own, and kept their machines while they waited. Only the number of connections limited them.

**Fix.** A rehearsal that is not quick runs in the pool for long steps, and needs one of as many turns as that has threads. While it waits for the database, it trades the turn for bytes of a small allowance, if it fits (`outside/src/advance.rs`). In one run, the same load then peaked at 1,075 MiB.

**Test.** `blocks_that_hold_much_memory_take_turns` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** Large blocks run a few at a time. A block that computes may wait behind long steps while it holds locks.
