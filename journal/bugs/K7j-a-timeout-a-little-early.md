# K7j. A timeout could end a fraction of a millisecond early after a restart

**How it showed.** After all nodes of a place had restarted, 49 of 1,080 calls of `receive(timeout=…)` raised `TimeoutError` up to 0.34 ms early, by `now()`. The clocks were right.

A review of the operator's tools found it.

**Cause.** After such a restart, the steady clock is worked out from the time of day and the recorded offset between the two. That offset was recorded again only once it was 2 ms too small.

**Fix.** While anything waits, an offset that is too small by any amount is recorded again, with a margin of 2 ms.

**Test.** `a_small_drift_of_the_time_of_day_ends_no_timeout_early_after_a_restart`, in `crates/place/tests/transcripts/clocks.rs`. The finder's script now ends none of 720 early.

**Cost.** A wait may end up to 2 ms later for each such restart, and a leader may record the offset once more.
