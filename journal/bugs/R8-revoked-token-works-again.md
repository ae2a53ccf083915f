# R8. A revoked token worked again (also K12)

**How it showed.** A node that came back with an old disk accepted writes with a revoked token in the moment after its start. And a revocation that only two nodes of the metadata group had
was confirmed, and then lost with those two.

The project's own records admitted or suspected this bug, and an independent review of replication reported it before the round of fixes.

**The cause.** A node checked tokens against its stored map at once. A change to the tokens succeeded however few nodes had it.

**The fix.** A node admits no owner until its map has been confirmed (`node/src/freshness.rs`, `server/src/http/caller.rs`). A grant or a revocation is answered with `unavailable`, and so the command waits,
until a node outside the metadata group has it, or all of that group. That does not apply to a cluster with no other nodes, where the loss of two nodes also loses every place.

**The tests.** `a_node_that_has_just_started_admits_no_owner_before_its_map_is_confirmed`, in `cli/tests/cluster/stale_maps.rs`, and
`a_revocation_is_not_confirmed_while_only_a_part_of_the_metadata_group_has_it`, in `cli/tests/cluster/tokens.rs`.

**The cost.** While the metadata group is down, a restarted node turns owners away for 2 s, and for as long as any of its replicas is recovering. In a cluster of four, a change to the tokens waits if two particular nodes are down.
