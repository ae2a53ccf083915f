# TN10: Work that was woken in a restored cluster's pause ignored `cancel`

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A launch was sent a message or retried, and then cancelled. It wrote its rows after the resume.

**Cause:** The message or the retry ended the wait, and a cancellation lets a step that is due run.

**Fix:** A cancelled step that begins with a client's message gets `Cancelled` in its `receive`. In format 14 a retried resident is marked until its step, and a cancellation treats it as held.

**Test:** `work_that_is_sent_a_message_or_retried_in_the_pause_runs_unless_it_is_cancelled` in `crates/place/tests/transcripts/backups.rs`.

**Cost:** The fix for `retry` waits for `upgrade finalize`. In any cluster, a `cancel` that closely follows a `send` may leave the message unreceived.
