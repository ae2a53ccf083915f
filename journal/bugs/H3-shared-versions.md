# H3. Saving the state of one failed agent killed each node that led its place.

**How it showed.** An agent that held 20,000 versions of a string of 5 MB raised `KeyError`, and its node tried to write out 100 GB.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** The versions share a buffer, so the agent was far over its budget before a collection noticed. The state was then saved with no
limit at all.

**Fix.** The save stops at twice the budget, and the report then has the state before the step.

**Test.** In `crates/place/tests/transcripts/`: `a_state_that_is_far_over_its_budget_is_not_written_out`.

**Cost.** None.
