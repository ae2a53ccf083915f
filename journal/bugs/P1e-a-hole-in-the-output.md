# P1e. After a loss, `output` could have a hole in it, and nothing showed where

**How it showed.** A check of the promises found a `PlaceLost` outcome whose `output` had an agent's second line and not its first.

**Cause.** [P1](P1-result-after-a-gap.md) appended the lines that were printed after a lost letter to the output. Before that, `output` was always the start of what each agent had printed.

**Fix.** `output` ends at the gap again. The later lines are in `output_after_gap`, in `results`, the API and the Python client. `run` prints them after a warning.

**Tests.** `what_an_agent_returned_and_printed_after_its_home_went_down_is_in_its_report` and `what_a_running_launch_had_printed_is_salvaged_once_although_a_letter_is_sent_again`, in `transcripts/launches.rs`.

**Cost.** One more field in an outcome.
