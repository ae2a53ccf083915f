# C19f. On a nearly full disk, a leader that had been cut off showed its past, and the command exited 0

**How it showed.** In the simulator, every disk was nearly full, and the leader was cut off. After another node had been elected, it still answered the queries behind `batches`, `stuck` and `inspect` as if they were current.
The developer who fixed [C19e](C19e-polling-filled-a-disk.md) found it, as the cost of that fix.

**Cause.** A commit was the only way in which a leader could show that it still led, and such a place has no room for one at each query.

**Fix.** A heartbeat now carries a *round*, which its answer repeats. The leader holds the reply until a quorum has answered a round that began after the query (`crates/node/src/replica/reads.rs`).
This is Raft's ReadIndex, and it writes nothing. The answers pass the same checks as acknowledgements of entries, so a replica that is recovering, excluded, or in another epoch confirms nothing.
Without a quorum, the command shows a glance and exits 1, as it does on other disks. Calling every such answer incomplete would have been simpler, but would fail `batches` just when an operator needs it, to find what to forget.

**Tests.** `a_leader_that_has_been_replaced_shows_nothing_even_if_the_disks_are_nearly_full`, in `crates/sim/src/regressions/inspection.rs`. It replaces the transcript that was expected to fail, which asked for a commit.
The test after it shows that two replicas still answer, and commit nothing. `crates/model` has no reads, so it does not cover this.

**Cost.** One more number in each heartbeat and its answer. Such a query waits for one round trip.
