# R5. After a region was lost, the map could never be edited again

**How it showed.** The dead nodes could not be removed by force, because too few hosts would remain. No host could be added, because the metadata group could be founded again only after those removals.

An independent review of replication reported this bug before the round of fixes.

**The cause.** The minimum counts of nodes and hosts applied to the forced removal of a node that was down, although keeping such a node saves nothing.

**The fix.** Such a removal now needs only that its loss was announced, and that one node remains (`ClusterMap::check_forced_removal`).

**The test.** `the_map_can_be_edited_again_after_two_nodes_of_three_are_destroyed`, in `cli/tests/cluster/members.rs`.

**The cost.** None.

A refusal for too few nodes, hosts or places used to end in "correct the input, and send it again". It now has its own remedy.
