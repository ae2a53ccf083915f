# TG3b. Blocks of over 16 MiB that waited for one database held up such blocks on all others.

**Found by** a review: it was what the fix of TG3 had left.

**Cause.** One database's blocks could take all of a node's turns.

**Fix.** Each database may have one turn, and the further ones that all compete for are two thirds of the rest (`outside/src/turns.rs`).

**Test.** `a_slow_database_delays_no_large_block_on_another` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** One database runs fewer large blocks at once: one instead of two on a node of 2 GiB.

**What is left.** A node of under 1.8 GiB has one turn, and several slow databases can still take all of a larger one's. `a_slow_database_delays_no_large_block_on_a_node_with_one_turn` is expected to fail. Taking a turn away would roll back a block that may need all of its time.
