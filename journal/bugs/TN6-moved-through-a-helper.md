# TN6: A statement that moved past the wait through a helper was doubled or skipped

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A credit that moved from `main` into the function that hops was made twice.

**Cause:** Each frame was checked alone.

**Fix:** Each side of the wait has the statements of all frames and generators, and of the functions that they name there.

**Test:** `a_statement_does_not_pass_the_wait_by_way_of_another_function` in `crates/conformance/tests/migration/moves.rs`, and the choice `booking` of `edits.rs`.

**Cost:** Removing a statement on one side while adding the same one in any function on the other is refused.
