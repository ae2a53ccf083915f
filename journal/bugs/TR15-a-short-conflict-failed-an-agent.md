# TR15. A function that asked for a retry for 13 s failed its agent.

**Found by** an independent tester (a model), before any release had it.

**Cause.** The limit of CN10b was a number of runs, which took less time than a frozen node may keep a lock.

**Fix.** The limit is a minute, counted across attempts ([decision 731](../decisions/731-when-only-time-can-tell.md)). Between runs, the call holds no slot.

**Test.** `a_conflict_that_a_function_raises_for_a_while_is_waited_out` in `crates/cli/tests/cluster/sessions.rs`.

**What is left.** A function that asks for over a minute on end still fails its transaction.
