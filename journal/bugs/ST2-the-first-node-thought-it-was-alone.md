# ST2. A grown cluster's first node believed that it had the only copy.

**How it showed.** After damage it advised a restore, and stopped, although two healthy replicas had everything.

**Found by** an independent tester (a model).

**Cause.** It worked that out once, at its start.

**Fix.** Each new map sets `CurrentCopies`, which the log and the store ask when they find damage.

**Test.** `damage:first-node-of-a-grown-cluster`.

**Cost.** None.
