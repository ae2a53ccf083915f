# CA6. A cancelled launch is said to have ended before the cancel.

A launch waited for room at a quiet place, and its batch was cancelled 6 s later. Its `ended_at` in `list` and `history` was the time at which it had been accepted. After a wait of 12 s, it was 12 s early.

**Found by** an independent tester (a model).

**Cause.** `Leader::cancel_batch` (`place/src/leader/cancel.rs`) records no `Change::Clock`, as `cancel_launch` does. The launches in the queue end at once, by the time of the place's last record.

**Fix.** `cancel_batch` records the clock first, as `cancel_launch` does.

**Test.** `transcripts/finding.rs`: `a_launch_that_has_waited_to_start_ends_when_its_batch_is_cancelled`. From outside: `ending_times:batch-is-cancelled` in `tests/cases/`. Its control is `launch-is-cancelled`.

**Cost.** None.
