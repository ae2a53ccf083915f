# TP1: `cancel` refunded a round that had finished

**Found by:** An independent tester (a model), on real processes.

**How it showed:** The loop's generator ran its `except BaseException` for an order that had been shipped.

**Cause:** Between two rounds, the generator is still inside its `try`.

**Fix:** If the loop's generator has such a clause, `Cancelled` is raised as the next round's block ends.

**Test:** `a_manager_or_a_generator_sees_the_cancellation_in_the_round_that_it_cuts` in `crates/place/tests/transcripts/cleanup_loops.rs`.

**Cost:** Such a loop begins one more round.
