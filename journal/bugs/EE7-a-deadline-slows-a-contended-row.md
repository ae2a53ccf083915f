# EE7. Transactions with a deadline queue for a row

30 agents added to one row 150 times a second, each with `deadline=1`, and the nodes' syncs took 10 ms. In 8 s, 282 transactions committed and 97 timed out. Release 0.4 committed 1,200, and none timed out.
With serializable transactions it was 200 against 620. Without a deadline the two are alike. The machine was busy, and the releases ran side by side.

**Found by** an independent tester (a model).

**Cause.** Such a transaction now waits for its call's mark just before its commit ([decision 1221](../decisions/1221-a-call-is-marked-when-its-host-is-ready.md)). It holds its locks meanwhile, so a row takes one transaction for each commit of the place.

**Fix.** While attempts at that database have ended in the last 250 ms, a timed transaction is marked when it begins, which costs nothing. Only at a quiet one does it wait for its mark.

**Cost.** [KB23](KB23-a-deadline-waits-for-the-database.md) is open again for transactions that are under way at a busy database.

**Test.** `a_transaction_at_a_busy_database_does_not_wait_for_its_mark`, in `crates/place/tests/transcripts/deadlines.rs`. The tester's case compared two times, so it is not in CI. With the fix, its 400 transactions took 0.8 s with a deadline and 0.9 s without, against 7.6 and 1.2.
