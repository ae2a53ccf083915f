# TG3b. Blocks of over 16 MiB that waited for one database held up such blocks on all others.

**Found by** a review: it was what the fix of TG3 had left.

**Cause.** One database's blocks could take all of a node's turns.

**Fix.** Each database may have one turn, and the further ones that all compete for are two thirds of the rest (`outside/src/turns.rs`).

**Test.** `a_slow_database_delays_no_large_block_on_another` in `crates/cli/tests/cluster/attempts.rs`.

**Cost.** One database runs fewer large blocks at once: one instead of two on a node of 2 GiB.

**What that left.** A node of under 1.8 GiB has one turn, and several slow databases could still take all of a larger one's.

**Second fix.** A block that has waited a second for its database frees its machine if another block wants the memory. Its transaction stays open. When the answer comes, it waits for the memory, and runs a new machine on the answers that it has had.
That wait cannot deadlock, because a holder that waits for its locks gives way in turn. Rolling the block back would have starved one that needs all of its time.
The tests are `a_slow_database_delays_no_large_block_on_a_node_with_one_turn` and `a_large_block_that_has_given_up_its_memory_goes_on_where_it_was`.

**Its cost.** While blocks compete, each slow statement makes its block compute again from its start. The server is asked nothing twice.
