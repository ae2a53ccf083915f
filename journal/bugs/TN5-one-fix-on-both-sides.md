# TN5: One fix on both sides of a hop was refused

**Found by:** An independent tester (a model), on real processes.

**How it showed:** Changing `n` to `int(n)` in a debit and its credit was reported as a moved statement.

**Cause:** An edited statement was paired across the wait although its own side had a better match.

**Fix:** Statements are paired the most alike first, and a tie stays on its side.

**Test:** `one_fix_may_be_made_on_both_sides_of_the_wait` in `crates/conformance/tests/migration/moves.rs`, and the choice `+both sides` of `edits.rs`.

**Cost:** None.
