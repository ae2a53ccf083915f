# R3c. Machines that were installed afresh began a place again, or all answered 503 with no way on

**How it showed.** All three machines of a place were installed afresh with the latest `cluster.json`, and served it empty. If that happened to every machine, no node had a map. Each then answered 503, and `status` said only that no node answers.

**The cause.** The watermarks were gone with the data, and nobody asked whether the map in the file proves that the node has run. A node without a map gave a vague reason, which `status` dropped.

**The fix.** A node without a watermark counts as emptied if that map proves it (`ClusterMap::shows_a_run_of`): it keeps the map, or one of its places has finished a move, or was added while it ran. Anything less may be a node that starts late for the first time.
A node without a map says so, and says what to do. If no node is up, `status` and the Python client pass that on.

That left the first `cluster.json`, and the one with which a node was added, although other nodes knew better. So each disk now has a random id, and a node's *referees* store the first that they hear
from it (`node/src/node/disk_ids.rs`). They are its neighbours, the next three nodes and the metadata group. A node without entries answers no recovery question until they have replied, or for 3 s.
Another id than its own counts as a watermark that shows a loss. A replica stores that it began its group from nothing, so that it halts even if the reply comes later, or after a restart.
Once all its referees have agreed, a disk believes no other id. Our first version did, and halted a sound place when a node went back to its first disk, and a newer node knew only its second.

**The tests.** The four tests of machines that are installed afresh, and the one of a late first start, in `crates/sim/src/regressions/old_disks.rs`, and `status_says_what_to_do_if_no_node_has_a_map` in
`crates/cli/tests/cluster/disks.rs`. In the simulator's surveys, a bad disk now sometimes loses its watermark too.

**The cost.** Two kinds of message at each start, a stored list of ids, and a byte in each provenance. A new cluster's places begin 3 s later if a referee of their nodes has not started.

**What is left, and why it cannot be fixed.** Take three machines with empty disks and the first `cluster.json`, which reach only each other. In one world the cluster is new, and its other nodes, if it has any, start
tomorrow. The place must serve, as it always has. In another world they have been installed afresh, and the nodes that knew them are down or cut off. The three have the same disks and the same inputs in both, so they
do the same in both until such a node is reached. `machines_that_are_a_whole_cluster_do_not_begin_it_again` shows it, and is expected to fail.

**What is left, and can be fixed.** A replica counts as a founder only once it has had all its own answers and an entry. If the three are interrupted just as they begin, and then learn of their earlier disks one by one,
each passes for a single bad disk, and the place goes on empty. With cuts and power losses aimed at that moment, this happened in 39 of 1,500 simulated runs.
`a_group_halts_if_its_nodes_learn_of_earlier_disks_one_by_one_as_it_begins` shows it, and is expected to fail. We tried counting every blank replica that has had its answers, and one without entries too. Neither closed it.
A replica should instead store that it is a founder before it *gives* a blank answer, and forget that if it finds that every replica once had an entry. `crates/model` has no referees, and so does not cover `BegunAgain`.
