# H9d. The fix of H9c failed a valid agent because others wrote a row that it had read.

**How it showed.** An owner's step needed more than the default fuel, and its launch had asked for enough. A client kept writing one of its rows. The agent failed with `BudgetExceeded`, where it used to finish.

Who found it was not recorded.

**Cause.** [H9c](H9c-locks-that-lapse.md) gave the last try of such a step only the default fuel, so that writers would not wait long for it. An agent's outcome thus depended on the timing of other people's writes.

**Fix.** The last try has the launch's own fuel again. The earlier locks still lapse. A step that writes no row needs no last try: once its lock has lapsed, it commits as if it had run all at once
when it began, which is before the writes that overtook it.

**Test.** `others_wait_only_briefly_for_a_locked_row_and_the_step_still_ends`, in `crates/place/tests/transcripts/sharing.rs`. The next shows a step that writes no row. The one after that shows the cost, and is expected to fail.

**Cost.** A part of H9c is open again: writers that have twice overtaken a step that writes wait for the whole of its last try. If it rewrites the row that it read, no order lets both go on. We hold a wait to be less bad than a failed agent.
