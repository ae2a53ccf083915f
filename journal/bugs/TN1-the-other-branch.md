# TN1: `retry --code` went on in a branch that the agent had not taken

**Found by:** An independent tester (a model), on real processes.

**How it showed:** After `if not refund: A else: B` became `if refund: B else: A`, a sale was booked as a refund.

**Cause:** Calls were matched by their operands and neighbouring lines, and not by the tests that lead to them.

**Fix:** Those tests are compared, with their outcomes. If they differ, the call is taken only if no other branch or edited function has a rival.

**Test:** `a_frame_never_goes_on_in_a_branch_that_it_did_not_take` in `crates/conformance/tests/migration/moves.rs`, and the choice `branches` of `edits.rs`.

**Cost:** Reversing a test around the wait is refused, and so is a new branch that has the same call.
