# TS5. The operator's `cluster.json` blocked `node add` after the nodes were put back

**How it showed.** `status --wait-healthy` never ended, and `node add` was refused.

**Found by** an independent tester (a model).

**Cause.** Clients keep the map with the higher version, which was the abandoned one.

**Fix.** Both commands take the map that the metadata group confirms, if it is behind their own. `node add` records it.

**Test.** `copied_files:operator-knows-of-a-later-node`.

**Cost.** One more request, which waits for at most 3 s.
