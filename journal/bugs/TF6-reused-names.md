# TF6: a name that is used again resets or swaps state

**Found by:** An independent tester (a model), on real processes.

**How it showed:** `TOTALS` was renamed, a new `TOTALS` was added, and the total was 1 for 501. Two exchanged locals exchanged their values.

**Cause:** A name counted as renamed only if it was gone, or no longer assigned.

**Fix:** The lines of each function are compared apart from their names. A local, global or attribute counts as renamed if a line has another in its place, and no line that had it was simply kept. State under it is refused.

**Test:** `state_is_not_left_under_a_name_that_is_used_again` and `a_use_of_the_wrong_variable_can_be_corrected` in `crates/conformance/tests/migration/doubts.rs`.

**Cost:** This is evidence, not proof. It misses a renaming whose lines are all edited in other ways too, and a renamed key of a dict. Tests that are expected to fail show both.
