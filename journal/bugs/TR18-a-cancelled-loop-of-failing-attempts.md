# TR18. A cancelled loop of failing attempts missed its handler, or never ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a manager nothing was undone, and with `except Cancelled` the loop went on. No release had this.

**Cause.** A block that raises has no end at which `Cancelled` could be raised.

**Fix.** It can also come once the exception has been handled, or in its place if the round has done nothing ([decision 701](../decisions/701-the-end-of-a-block-comes-first.md)).

**Test.** `a_loop_of_failing_attempts_reaches_its_manager_or_clause` in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost.** The rest of that round is skipped.
