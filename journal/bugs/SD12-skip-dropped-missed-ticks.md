# SD12. With `--overlap skip`, an outage dropped the missed ticks

**How it showed.** The oldest missed tick ran, and the others were skipped because of it. Nobody was paged.

An independent tester (a model) found it.

**The cause.** Ticks were judged by what ran when the driver came to them.

**The fix.** A run has the span in which it is known to have run, and a tick is skipped only if its own time is in one. Otherwise it waits.

**The tests.** `a_tick_is_skipped_only_for_one_that_ran_at_its_own_time`, in `crates/schedule/src/tests.rs`.

**What it cost.** A field of format 16.
