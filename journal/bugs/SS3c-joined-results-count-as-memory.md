# SS3c. Results on disk count as memory.

**How it showed.** On hosts of 1 GB, a launch that joined 200 children in turn, with results of 1 MB, failed with `BudgetExceeded`. No node was harmed.

**Found by** an independent tester (a model).

**Cause.** A `join` may be repeated, so the home keeps every result until the launch ends. They are on disk, but count against the launch's share of memory (`leader/shares.rs`).

**Fix.** Open. We considered leaving them out of that share, and did not build it. If an agent of the launch fails, the outcome gathers the results that were not joined, and all of them if `main` is lost. An outcome is one piece in memory, so the share is what keeps that from killing nodes. Outcomes would first have to refer to their parts.

**Test.** `wakeups:many_results`, which is expected to fail.

**Cost.** None.
