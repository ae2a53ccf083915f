# RA4. A write through `resource()` at its own place lands late.

Agents that never left their depot added rows keyed by `now()`, half of them through `resource()`. A reader that followed the last key never saw some.

**Found by** an independent tester (a model).

**Cause.** The write became a letter even for the step's own place, and was applied a commit later.

**Fix.** Such a write joins the step's transaction. The call still ends the step.

**Test.** `transcripts/timed_readers.rs`: `a_write_through_resource_at_its_own_place_is_seen_by_the_next_step`.

**Cost.** None. It saves a commit.
