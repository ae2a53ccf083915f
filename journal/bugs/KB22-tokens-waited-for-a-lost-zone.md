# KB22. A change to the tokens waited for a lost zone

**How it showed.** On four nodes in three zones, n0 and n3 were killed. `place add` worked, but `token create` and `token revoke` waited until the zone was back.

**Found by** the project's own test of zones, which was then changed to avoid it ([decision 1003](../decisions/1003-the-tests-that-were-eased.md)).

**Cause.** A change to the tokens was answered only once it would outlast the destruction of most of the metadata group: the whole group had to have it, or a node outside it. The lost zone had one of each.

**Fix.** Neither command needed that wait. A revocation exits 0 only once *every* node has it, and so outlasts anything. Otherwise it now exits 1 at once and names the nodes, and says if too few have it to be sure that it lasts.
A grant that is undone lets nobody in, so it is confirmed by a quorum, as every other edit is.

**Test.** `outages:token-without-a-zone`, which now revokes the token too. `a_revocation_is_not_confirmed_while_only_a_part_of_the_metadata_group_has_it` required the wait. It now requires exit 1, the three names, and no claim that the token is revoked.

**Cost.** A token that was made with that zone down is lost if the other two disks of the map are then destroyed. The guarantees already say that of any edit.
