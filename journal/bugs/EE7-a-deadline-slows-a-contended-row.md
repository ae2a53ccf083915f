# EE7. Transactions with a deadline queue for a row

30 agents added to one row 150 times a second, each with `deadline=1`, and the nodes' syncs took 10 ms. In 8 s, 282 transactions committed and 97 timed out. Release 0.4 committed 1,200, and none timed out.
With serializable transactions it was 200 against 620. Without a deadline the two are alike. The machine was busy, and the releases ran side by side.

**Found by** an independent tester (a model).

**Cause.** Such a transaction now waits for its call's mark just before its commit ([decision 1221](../decisions/1221-a-call-is-marked-when-its-host-is-ready.md)). It holds its locks meanwhile, so a row takes one transaction for each commit of the place.

**Test.** `tests/cases/run EE7`.
