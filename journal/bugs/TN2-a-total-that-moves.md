# TN2: `retry --code` reset a total that had moved

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A local total that became a global gave 100 where a fresh run gives 300.

**Cause:** Each kind of name was compared only with its own kind, and a class's fields only with that class's.

**Fix:** The stores that the agent may have run are compared with those that a fresh run may have run by the same point. Fields are followed between classes, and a property is no field.

**Test:** `a_total_that_moves_to_another_home_is_not_reset` in `crates/conformance/tests/migration/moves.rs` tries each pair of seven homes. `edits.rs` has the choice `home`.

**Cost:** Dropping a live variable is refused if the same correction adds a store before the wait.
