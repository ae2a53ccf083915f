# L8. A launch was `done` although part of its output had been dropped.

**How it showed.** An agent that printed 80 MiB in its last step got its result, and 64 of its 81 lines.

An independent review of places reported this bug before the round of fixes.

**Cause.** The home cancelled the launch, but kept the result of a `main` that returned before the cancellation reached it.

**Fix.** The launch record notes that it has dropped output. The outcome is then `BudgetExceeded`, with the result as its state. The limit
is documented.

**Test.** In `crates/place/tests/transcripts/`: `a_launch_whose_output_was_dropped_is_not_done_and_keeps_its_result`.

**Cost.** One more field in the launch record.
