# R6c. `status --wait-healthy` returned although two replicas of a place could not reach each other

**How it showed.** With the link between two of three nodes cut, the command exited 0. Stopping the third node then stopped the place.

Who found it was not recorded.

**The cause.** Every node answered, had recovered, and had a leader for each place. Nobody asked whom they reach.

**The fix.** A node's status lists the neighbours that it takes for dead. If one of those is up, `status --json` shows it under `cut_off_from`, and `--wait-healthy` waits.

**The tests.** The case `known:healthy-beside-a-cut-link`, and `a_node_is_cut_off_only_from_the_unreachable_nodes_that_are_up` in `crates/server/src/http/status.rs`.

**The cost.** One more field in a status. A rolling upgrade waits until such a link is mended.
