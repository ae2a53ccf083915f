# OP5. A restore or a founding never ended while one machine was absent

**How it showed.** With four of five nodes up, a restored cluster never served. Nor did a new one with two of three.

**Found by** an independent tester (a model).

**Cause.** Two founders waited for the third member's answer, in case it had an earlier history. That takes a ticket that is used twice.

**Fix.** A founder trusts its blank disk in the run in which it drew that disk's id, whether or not every member is a founder. If the absent node does have another history, the place halts when it comes. A founder that has restarted since its first start, and before the founding, still waits for the third, because its disk might be an old image.

**Test.** `old_disks:restore-without-one-machine`, and `two_nodes_of_three_found_a_cluster_that_serves`.

**Cost.** What is left of [KN3](KN3-a-read-founded-the-cluster-again.md) now needs only a majority of machines that were installed afresh, while the rest are down.
