# C2. `results --wait` exited 0 with outcomes missing when a few idle nodes were dead.

**How it showed.** With six of 21 nodes dead, about one reader in twelve that started after an acknowledgement printed one outcome of two.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** `launch` did not wait for its first lease to be written, and the write waited out a whole interval at each dead node. The reader's grace of
250 ms ended first.

**Fix.** Both clients send no launch until the lease is durable, and try the next node at once after a refused connection. A batch's three lease
places are now spread over the cluster, because neighbouring places share nodes and a launch now needs one of the three.

**Test.** `a_lease_comes_before_the_first_acknowledgement_although_many_nodes_are_dead` in `crates/cli/tests/cluster/scripts.rs`.

**Cost.** The first launch may wait for one more commit. A launcher waits while all three of its batch's lease places are down.
