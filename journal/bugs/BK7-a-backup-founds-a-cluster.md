# BK7. `backup` founds an empty cluster

**How it showed.** On nodes that were all empty, it reported a good backup of nothing.

**Found by** an independent tester (a model).

**Cause.** It waited for the cluster with the call that also founds one.

**Fix.** It only waits.

**Test.** `backups::a_backup_founds_no_cluster`.

**Cost.** None.
