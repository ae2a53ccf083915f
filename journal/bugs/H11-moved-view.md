# H11. One view of a dict that had moved hid a failed agent's whole state.

**How it showed.** `inspect --full` said `"complete": false`, and showed only the start of each variable.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** Reading the view's dict raised `Moved`, which failed the whole rendering.

**Fix.** In a report, a container whose contents cannot be read shows `<moved>`, and the walk goes on.

**Test.** In `crates/place/tests/transcripts/`: `a_view_of_a_dict_that_has_moved_spoils_no_other_variable`.

**Cost.** None.
