# TO3b. `status` showed every node as down while one answered

**How it showed.** With two of three nodes stopped, and any token but the directory's own, it exited 1. ca691e6b exited 0.

**Found by** a review of the fix of TO1.

**Cause.** A node that alone answers gets no token for 15 s ([entry 623](../decisions/623-a-lone-node-is-trusted-in-the-end.md)), and `status` ends within 5 s.

**Fix.** An answer to the roll call, which needs no token, shows the node as up. The command says why it has no details, and exits 0.

**Test.** `verdicts:status-beside-dead-nodes` and `verdicts:status-beside-paused-nodes`.

**Cost.** None.
