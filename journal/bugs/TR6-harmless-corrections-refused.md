# TR6: Harmless corrections were refused

**Found by:** An independent tester (a model), on real processes.

**How it showed:** One correction dropped a `print` before a hop and added another after it. Another sent the items of a failing `else` to another list. ca691e6b had taken both.

**Cause:** Two statements that resembled each other were taken for one that had moved, and any redirected store in a loop for a renaming.

**Fix:** A `print` or a log message has moved only if it is the same. A store in one branch is no renaming if another branch keeps the name. In a loop's first round, what follows the wait has not run. See [entry 761](../decisions/761-what-shows-a-renaming.md).

**Test:** `a_message_may_give_way_to_another_on_the_other_side_of_the_wait`, `one_branch_may_store_elsewhere_if_another_still_stores_under_the_name` and `a_line_that_follows_the_wait_has_not_run_in_a_loops_first_round` in `crates/conformance/tests/migration`, and the choice `+message` of `features.txt`.

**Cost:** What such a branch stored in earlier rounds stays where it is, as after any other fix of a loop's body.
