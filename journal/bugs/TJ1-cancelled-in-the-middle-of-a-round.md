# TJ1. The fix of TI1 cut off the rest of a loop's round.

**How it showed.** `Cancelled` came as a cleanup ended. It replaced an exception that was on its way to a refund, or skipped the line that recorded a reservation. No release had this.

**Found by** an independent tester (a model).

**Cause.** No program expects an exception right after a cleanup.

**Fix.** The first fix raised it at the end of the next round's `try` or `with` block. That never ended a loop whose blocks always raise, and an `__exit__` that ignores exceptions had its effect without the line after it.
Now it comes between two rounds, unless that would miss a handler ([641](../decisions/641-cancelling-a-loop-of-cleanups.md)).
That missed the last undo of a loop whose round undoes the work of the round before. [Decision 701](../decisions/701-the-end-of-a-block-comes-first.md) mends most such loops, and says which two shapes are left.

[Decision 820](../decisions/820-cancelled-only-outside-cleanups.md) replaced all of that: such a loop now goes on.

**Test.** `crates/place/tests/transcripts/cleanup_loops.rs`.
