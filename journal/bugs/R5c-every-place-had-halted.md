# R5c. With every place halted, `place add` and the last `declare-lost` waited for each other.

**How it showed.** All disks were emptied, and the operator declared the places lost, as `status` advised. The last was refused until another had been added, and `place add` waited for ever.

A review of R5b's fix found it.

**Cause.** R5b's fix lets a place be added during a loss recovery only if the map shows that no open place can be repaired. The map does not show that a place has halted.

**Fix.** `declare-lost` refuses to begin a loss recovery that only halted places could take part in, and says to add a place first. If the places halt when a recovery has already begun, `place add` says to
remove two nodes of each by force, after which R5b's rule applies. We did not let the place be added at once: a halted place serves again if its disks are put back, and the new place would then have missed the recovery's earlier phases.

**Test.** The cases `clients:halted-places-are-given-up` and `clients:halted-place-is-given-up-during-a-loss-recovery`.

**Cost.** `declare-lost` first pings the successor and asks the nodes for their status, and goes on when either has answered. In the second case, nodes that work must be replaced.
