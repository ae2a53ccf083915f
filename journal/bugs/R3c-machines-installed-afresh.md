# R3c. Machines that were installed afresh began a place again, or all answered 503 with no way on

**How it showed.** All three machines of a place were installed afresh with the latest `cluster.json`, and served it empty. If that happened to every machine, no node had a map. Each then answered 503, and `status` said only that no node answers.

Who found it was not recorded.

**The cause.** The watermarks were gone with the data, and nobody asked whether the map in the file proves that the node has run. A node without a map gave a vague reason, which `status` dropped.

**The fix.** A node without a watermark counts as emptied if that map proves it (`ClusterMap::shows_a_run_of`): it keeps the map, or one of its places has finished a move, or was added while it ran. Anything less may be a node that starts late for the first time.
A node without a map says so, and says what to do. If no node is up, `status` and the Python client pass that on.

That left the first `cluster.json`, and the one with which a node was added, although other nodes knew better. So each disk now has a random id, and a node's *referees* store the first that they hear
from it (`node/src/node/disk_ids.rs`). They are its neighbours, the next three nodes and the metadata group. A node without entries answers no recovery question until they have replied, or for 3 s.
Another id than its own counts as a watermark that shows a loss. A replica stores that it began its group from nothing, so that it halts even if the reply comes later, or after a restart.
Once all its referees have agreed, a disk believes no other id. Our first version did, and halted a sound place when a node went back to its first disk, and a newer node knew only its second.

**The tests.** The four tests of machines that are installed afresh, and the one of a late first start, in `crates/sim/src/regressions/reinstalls.rs`, and `status_says_what_to_do_if_no_node_has_a_map` in
`crates/cli/tests/cluster/disks.rs`. In the simulator's surveys, a bad disk now sometimes loses its watermark too.

**The cost.** Two kinds of message at each start, a stored list of ids, and a byte in each provenance. A new cluster's places begin 3 s later if a referee of their nodes has not started.

**A gap, closed later.** A replica counted as a founder only once it had had all its own answers and an entry. If the three were interrupted just as they began, and then learned of their earlier disks one by one,
each passed for a single bad disk, and the place went on empty. A replica now stores that it is a founder before it *gives* an answer in term 0, and forgets that if it finds that every replica once had an entry.
The first replica to finish its recovery has seen at most one known loss, so at least two are marked by then. A node that learns of an earlier disk also drops the answers to its earlier questions, as the model showed that it must.
Two founders without entries leave the other reasons for a halt as they were, so that the operator is still offered a third replica's copy. This costs one more sync before a new group's first answers.

The tests are the last three in `crates/node/src/replica/tests/provenance.rs`, of which the first was expected to fail, and `crates/model` with `--afresh`, which runs the real rules. With one term, it finds no violation in
145,000 states, and it finds this gap, the stale answers and [R3d](R3d-one-founder-halted-for-ever.md) when they are planted. `machines_that_are_installed_afresh_and_interrupted_do_not_go_on_with_an_empty_place`
aims cuts and power losses at that moment. Of its first 1,500 seeds, 15 failed before the fix and none after it.

**What is left, and why it cannot be fixed.** Take three machines with empty disks and the first `cluster.json`, which reach only each other. In one world the cluster is new, and its other nodes, if it has any, start
tomorrow. The place must serve, as it always has. In another world they have been installed afresh, and the nodes that knew them are down or cut off. The three have the same disks and the same inputs in both, so they
do the same in both until such a node is reached. `machines_that_are_a_whole_cluster_do_not_begin_it_again` shows it, and is expected to fail.

**Closed since.** Nodes no longer found anything: see [explicit founding](../decisions/131-founding.md), which replaced the referees.
