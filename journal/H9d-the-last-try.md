# H9d. The fix of H9c failed a valid agent because others wrote a row that it had read.

**How it showed.** An owner's step needed more than the default fuel, and its launch had asked for enough. A client kept writing one of its rows. The agent failed with `BudgetExceeded`, where it used to finish.

**Cause.** [H9c](H9c-locks-that-lapse.md) gave the last try of such a step only the default fuel, so that writers would not wait long for it. An agent's outcome thus depended on the timing of other people's writes.

**Fix.** The last try has the launch's own fuel again. The earlier locks still lapse.

**Test.** `others_wait_only_briefly_for_a_locked_row_and_the_step_still_ends`, in `crates/place/tests/transcripts/sharing.rs`. The test after it shows the cost, and is expected to fail.

**Cost.** A part of H9c is open again: writers that have overtaken a step twice wait for the whole of its last try. We hold a wait to be less bad than a failed agent.
