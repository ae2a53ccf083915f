# KN1, KN2, KN6, TC3 and OP5. Copies of machines lose data, and a restore waits for every machine.

**How it showed.** A machine that was left out when the others' files were put back erased a place (KN1). An image of a grown cluster's first machine confirmed an old client's writes (KN2). Two copied disks lost a row, and nothing halted (KN6); a lone node that once had a peer did the same (TC3). A restore did not end without one machine (OP5).

**Found by** an independent tester (a model).

**Cause.** A node takes the newest map that it hears of. A node that knows that its files are a copy still counts as a source when a peer is listed. A founding needs every listed node.

**Fix.** Open. No fix has been tried.

**Test.** The group `old_disks` of the cases, where each is expected to fail.

**Cost.** None yet.
