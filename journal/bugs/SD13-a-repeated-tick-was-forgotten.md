# SD13. Repeating an old tick forgot a batch that was to be kept

**How it showed.** `schedule run --at` for a tick that was no longer among the last 100 gave its batch the newer `--keep`.

An independent tester (a model) found it.

**The cause.** It started a new run with the latest settings, which then ended like any other.

**The fix.** `run` asks the batch first, and changes nothing if it has been made. A verdict is now stored at two places before it is announced, so a run that finds one announced knows that the batch is not its own, and gets no expiry.

**The tests.** `repeating_a_tick_that_the_schedule_has_lost_sight_of_changes_nothing`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** One more round of questions for `run --at`.
