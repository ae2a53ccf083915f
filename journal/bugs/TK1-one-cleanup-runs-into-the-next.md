# TK1. `cancel` does not end a loop in which one cleanup runs straight into the one that waits.

**How it showed.** A loop of `try: with suppress(ValueError): int("")` and `finally: sleep(0.1)` ran on after `cancel`. ca691e6b ended it. A bare `try: continue` is missed too. The same tester found no fault or skipped undo in 108 other shapes.

**Found by** an independent tester (a model).

**Cause.** From reading: the compiler's marks of adjacent cleanups merge, so the machine sees no block end between them.

**Fix.** `Cancelled` now comes between two rounds ([641](../decisions/641-cancelling-a-loop-of-cleanups.md)). Where it still comes from a block's end, the compiler marks that, and the machine no longer infers it.

**Test.** `a_loop_is_cancelled_between_two_rounds` and `a_rounds_own_clause_gets_the_cancellation_after_the_work_that_it_undoes`, in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost.** Leaving a `with`, or a `try` that has a `finally`, takes two more instructions.
