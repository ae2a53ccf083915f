# KN1b. Forcing out one of two nodes stopped every place without a word

**How it showed.** `node remove n0 --force` warned only about the map, and exited 0. No place then served.

**Found by** an independent tester (a model).

**Cause.** A pair never shrinks to one replica, because a disk that was rolled back would have no peer to ask. The command said only that no node was free.

**Fix.** It says how many places serve nothing until a node is added. They still wait for that, and lose nothing.

**Test.** `old_disks:half-of-a-pair`.

**Cost.** None.
