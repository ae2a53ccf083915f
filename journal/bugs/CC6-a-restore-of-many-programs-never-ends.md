# CC6. A backup with many programs cannot be restored on fewer nodes

**How it showed.** A backup of six nodes of 1 GiB, with 42 programs, never finished loading on three.

**Found by** an independent tester (a model).

**Cause.** A backup's programs went through the check that keeps uploads to a quarter of a node's memory. Nothing can free a program while the cluster loads.

**Fix.** While the map is loading, a node takes every program, as it always takes those that a peer has.

**Test.** The case `restores:many-programs-on-fewer-nodes`.

**Cost.** Such a cluster refuses new programs until enough old launches have been forgotten. Programs that do not fit in a node's whole memory still cannot be restored on it.
