# OP2. Work that was cancelled in a paused cluster ran after `cluster resume`.

**How it showed.** A sleep fell due in the pause. `cancel` exited 0, and after the resume the agent wrote its row and ended as `done`.

**Found by** an independent tester (a model).

**Cause.** Only steps waited for the resume. Timers still ended waits, and a cancellation lets a step that is due run.

**Fix.** A paused leader has no alarm.

**Test.** `a_wait_that_falls_due_in_the_pause_is_still_interrupted_by_a_cancel` in `crates/place/tests/transcripts/backups.rs`.

**Cost.** None. An agent that the backup has in a hop or a call still takes its next step, as the language requires: `Cancelled` from a `travel` tells the program that it has not moved.
