# TP2: `cancel` missed a round's handler unless that said `except Cancelled`

**Found by:** An independent tester (a model), on real processes.

**How it showed:** Bookings stayed when the undo was under an alias, a named tuple of classes, or a context manager.

**Cause:** Handlers were recognised only by their spelling.

**Fix:** The heads of clauses are judged by their values. A `with` counts if its `__exit__` reads the exception, or its generator has a clause for it.

**Test:** `a_rounds_own_clause_gets_the_cancellation_after_the_work_that_it_undoes` and the test after it, in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost:** A head that calls a function, and a manager inside an `ExitStack`, are still not recognised.
