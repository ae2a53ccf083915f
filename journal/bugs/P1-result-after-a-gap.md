# P1. A result that was safe at a healthy place was thrown away, if the agent had printed a line before its home was lost

**How it showed.** An agent took a row out of a table and returned it. Its outcome was `PlaceLost`, with only the launch's arguments, so the row was nowhere.

The independent check of the promises found this bug before the round of fixes.

**Cause.** Once some of a launch's letters were lost, its home kept only failure reports from the later ones.

**Fix.** The value that an agent returned becomes the state in its report, whole, and later output is kept too (`place/src/home/loss_check.rs`). The status stays `PlaceLost`, because the home
cannot know that the lost letters held only output.

**Test.** `what_an_agent_returned_and_printed_after_its_home_went_down_is_in_its_report`, in `transcripts/launches.rs`.

**Cost.** The letter in which a child ends names its program, which adds 32 bytes. A child's value is shown only by `inspect --full`.
