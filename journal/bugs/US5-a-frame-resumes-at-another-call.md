# US5: `retry --code` resumes at another call

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A correction gave a `travel` a timeout, and added a trip home. The agent went on from the trip home, and skipped its credit.

**Cause:** If each version had one call of that form, the two were paired whatever stood around them.

**Fix:** The launch is refused if a statement is now on the other side of the call, or if a new call of the same function could be the old one (`migrate/statements.rs`).

**Test:** `a_frame_never_goes_on_from_another_call_that_looks_the_same` in `crates/conformance/tests/migration`.

**Cost:** Moving a harmless statement past the call is refused too, unless it plainly only reads and moves to after the call.
