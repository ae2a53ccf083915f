# TG11. A plain `cancel` rolled back a statement that was under way, even an undo.

**Found by** an independent tester (a model).

**Cause.** The fix of CN4 withdrew attempts for any cancellation, although the language says that a call under way returns first. No release had this.

**Fix.** Only a kill withdraws an attempt.

**Test.** `a_cancellation_that_does_not_kill_lets_an_attempt_finish` in `crates/place/tests/transcripts/attempts.rs`.
