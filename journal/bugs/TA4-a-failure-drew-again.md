# TA4. A step that failed after many joins drew its random numbers again.

**How it showed.** Of 1,000 agents that joined 20 children and then failed if `random() < 0.5`, 242 failed.

**Found by** an independent tester (a model).

**Cause.** Such a step runs again and ends at its last passed join. The rest was a new step, with a new seed.

**Fix.** Each passed join gives a new seed, and a step that is cut there leaves that seed for the next.

**Test.** `a_draw_that_leads_to_a_failure_is_not_made_again` in `crates/place/tests/transcripts/joins.rs`.

**Cost.** Each step looks twice into a map that is nearly always empty.
