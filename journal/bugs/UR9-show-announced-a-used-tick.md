# UR9. `show` announced a tick that a trial run had used up

**How it showed.** At that time nothing ran.

An independent tester (a model) found it.

**The cause.** `next` came from the timetable alone.

**The fix.** It leaves out the ticks that have been made or dealt with. `run --at` says so when its time is yet to come.

**The tests.** `set_keeps_what_it_is_not_given_and_prints_it`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** Nothing.
