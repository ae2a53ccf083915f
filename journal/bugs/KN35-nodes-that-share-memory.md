# KN35. Nodes counted on more memory than they shared.

**How it showed.** Three nodes that shared 4 GiB twice ran out of memory. That was never reproduced, but two ways to overcommit remained.

**Found by** a review.

**Cause.** A node counted on 1 GiB even if its share was less. And the first node of a control group found no other there, so it took the whole limit for good.

**Fix.** Up to 16 nodes on a host now count only on their shares. A node measures again every 5 s, and lowers its accounts and its bounds on unflushed and retained data if its share has shrunk. It never raises them, since a neighbour may only be restarting.

**Test.** `wakeups:shared_limit` adds up the memory of three nodes in one false control group. No test has a limit that the kernel enforces. `memory_limit.rs` tests the shares.

**Cost.** A node with a share of under 1 GiB holds smaller agents than it did. The first node keeps its cache and its threads until it restarts. More than 16 nodes on a small host still overcommit it.
