# KN33. Any owner could erase the others' lines from the audit log.

**How it showed.** After 4,000 invalid requests, which took a second, the lines of all table writes were gone.

**Found by** an independent tester (a model).

**Cause.** All tokens' work shared one bounded file, and one queue.

**Fix.** Each owner and role has a file of its own, another for its refused requests, and at most a quarter of the queue.

**Test.** `rights:audit-outlasts-a-flood`.

**Cost.** Up to 8 MiB on each node for each owner and role. An owner can still push out its own lines by real work. After going back to ca691e6b, `audit` does not read the new files.
