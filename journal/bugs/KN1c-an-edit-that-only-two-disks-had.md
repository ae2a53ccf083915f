# KN1c. An edit of the map is lost with the only two disks that had it

**How it showed.** With one node of three down, `node add --no-start` succeeded. The other two were destroyed and removed by force. The map that the third rebuilt lacked the new node.

**Found by** a review (by a model).

**Cause.** No remaining node had the edit. The operator's directory may list an added node, but nothing uses that. `node remove --force` warns of that.

**Fix.** None is possible afterwards. Beforehand, the edit would have to wait for a third disk. But `node add` is how a dead third node is replaced, so a cluster of three could then never be repaired. That argument does not cover other edits, or larger clusters, for which we have not tried the wait. Where a third node is up, it is sent each new map at once.

**Test.** `old_disks:edit-that-only-two-disks-had` is expected to fail.

**Cost.** None.
