# CL2. A reader's token could have a live launcher given up.

**How it showed.** After one `settle` with a beat of a billion, the owner's `forget` freed a batch that was still being launched.

**Found by** an independent tester (a model).

**Cause.** The route stored the beat that the caller named, and no later report could exceed it.

**Fix.** Only the beat that the places know is given up. A reader's word counts only if the keepers have timed 8 s of silence too.

**Test.** `rights:reader-gives-up-no-live-launcher`.

**Cost.** A reader may wait 8 s longer for a dead launcher after a failover.
