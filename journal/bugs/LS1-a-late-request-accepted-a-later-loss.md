# LS1. A late request accepted a loss that nobody had seen.

**How it showed.** A place halted a second time, and a copy of the first `accept-loss` let it go on without its last rows. A copy of a finished `node remove --force` did the same.

**Found by** a review of every route.

**Cause.** Both requests named places, and not halts.

**Fix.** The client first reads which start of each node it means, and names those. A forced removal accepts a loss only for groups that still wait for that removal.

**Test.** `losses:late-acceptance` and `losses:late-forced-removal`.

**Cost.** One more request. If a node restarts during `accept-loss`, the command fails, and must be given again.
