# TQ6. Removed nodes kept their share of a host's memory.

**How it showed.** After each of a host's three nodes had been replaced, a program of 100 MB failed with `BudgetExceeded`. It had run before.

**Found by** an independent tester (a model).

**Cause.** A node counted all the entries of the map that named its host. A floor of 1 GiB had hidden that.

**Fix.** Removed nodes are left out, and a running node's share grows again after a removal. Its smaller buffers stay until it restarts.

**Test.** `a_share_grows_again_once_a_node_of_the_host_is_removed`, and `a_removed_node_takes_no_share_of_its_host`.

**Cost.** None.
