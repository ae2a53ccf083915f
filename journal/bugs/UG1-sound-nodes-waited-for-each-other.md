# UG1. Sound nodes may wait for each other's word for ever

**This is a suspicion, and the fix below is undone.** Neither script could set its scene, with either rule: the removal of a node did not end while its peers were cut off. A forced removal was not tried.
The fix gives up some safety, so it waits for a script that shows the stall. The fix and the scripts are in commit 71e26766.

**How it showed.** By reading the code. Two scripts of the simulator describe it, both within the fault model. Neither had been run when this was written, so the outcomes below are inferred.

- Two of five nodes were cut off while the other three, which were the metadata group, were replaced. They never rejoined.
- One of three nodes was cut off while another was replaced, and the third then came back with an old disk. No place served again.

**Found by** an independent tester (a model), who asked what the timeout that [850](../decisions/850-a-milestone-from-each-leader.md) deleted had been for.

**Cause.** A node refused a stranger's map for as long as that listed another node of its own map as being in service. That node could be just as far behind, and waited in turn. The metadata group that both asked no longer existed.

**Fix.** A node waits only if, by the offered map, a replica of the metadata group that it knows could still tell it. So it does not wait if all of those have left. Nor does it if its map has not been confirmed since it started, and the only silent ones have left:
the group may then have moved on with a node that has left, and with this one's lost disk.

Waiting until the other node is marked as down does not work, because in the second script the group has no quorum without the two. Never waiting would believe any left-out machine that calls before the first election.

**Cost.** A left-out machine is believed if its history has replaced nodes of the metadata group, and it calls before the machines that were put back have elected a leader. No system could tell that from the scripts above. A map that has parted is refused as before.
