# TJ1. The fix of TI1 cut off the rest of a loop's round.

**How it showed.** `Cancelled` came as a cleanup ended. It replaced an exception that was on its way to a refund, or skipped the line that recorded a reservation. No release had this.

**Found by** an independent tester (a model).

**Cause.** No program expects an exception right after a cleanup.

**Fix.** It now comes from the end of the next round's `try` or `with` block, where every such statement expects one. Raising it before the block would skip the undo of `reserve(); try: ...`, and at the block's start would undo what was never done.
Two things stay open. A loop whose blocks always raise needs a kill. An `__exit__` that acts as if there were no exception still has its effect without the line after it, where ca691e6b interrupted it.

**Test.** `a_loop_around_a_cleanup_skips_no_undo`, and the tests beside it.

**Cost.** A cancelled loop begins one more round.
