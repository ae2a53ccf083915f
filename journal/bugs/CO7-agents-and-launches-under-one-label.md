# CO7. Agents and launches were counted under the same labels

**How it showed.** It was found by an independent tester (a model). Failures and Progress gave different numbers for Held and Failed on one page.

**The cause.** Failures counts agents and Progress counts launches, and the labels did not say so.

**The fix.** The columns and the total of Failures say that they count agents.

**The test** is `test_failures_says_that_it_counts_agents`, in `tests/console/test_misleading.py`.

**What it cost.** Nothing.
