# TP8: A bare `except` inside a cleanup made `cancel` cut a round, or never end the loop

**Found by:** An independent tester (a model), on real processes.

**How it showed:** The loop's `finally` had `try: undo()` with `except: pass`.

**Cause:** That clause counted as a handler which a cancellation between rounds would miss.

**Fix:** A `try` inside a cleanup does not count.

**Test:** `a_loop_is_cancelled_between_two_rounds` in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost:** None.
