# C14. A stranger at a dead node's address failed every command.

**How it showed.** A node of another cluster took the port of one dead node of three. `table dump` and `launch` exited 2, and Python raised
`WrongCluster`.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** Both clients took a wrong cluster or certificate at any one address for a permanent error.

**Fix.** Such a node counts as down. The error is reported only if no node of this cluster has answered the client, and none answers when all are
asked.

**Test.** `commands_go_round_another_cluster_at_a_dead_nodes_address` in `crates/cli/tests/cluster/strangers.rs`.

**Cost.** With the wrong directory, the error can take 2 s longer to appear.
