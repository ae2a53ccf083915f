# R3c. Machines that were installed afresh began a place again, or all answered 503 with no way on

**How it showed.** All three machines of a place were installed afresh with the latest `cluster.json`, and served it empty. If that happened to every machine, no node had a map. Each then answered 503, and `status` said only that no node answers.

**The cause.** The watermarks were gone with the data, and nobody asked whether the map in the file proves that the node has run. A node without a map gave a vague reason, which `status` dropped.

**The fix.** A node without a watermark counts as emptied if that map proves it (`ClusterMap::shows_a_run_of`): it keeps the map, or one of its places has finished a move, or was added while it ran. Anything less may be a node that starts late for the first time.
A node without a map says so, and says what to do. If no node is up, `status` and the Python client pass that on.

**The tests.** `machines_that_are_all_installed_afresh_with_a_later_description_do_not_begin_a_place_again` in `crates/sim/src/regressions/old_disks.rs`, and `status_says_what_to_do_if_no_node_has_a_map` in `crates/cli/tests/cluster/disks.rs`.

**The cost, and what is left.** None. If the file proves nothing about two of the three, they still cannot be told from nodes that start for the first time.
