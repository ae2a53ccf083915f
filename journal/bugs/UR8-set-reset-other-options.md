# UR8. `set` silently reset the options that it was not given

**How it showed.** Changing the time moved a schedule to UTC, and turned off `hold`, `--late-after` and `--keep`.

An independent tester (a model) found it.

**The cause.** It replaced all the settings.

**The fix.** It keeps them, and prints them all. `--keep forever` and `--late-after next` reset those two.

**The tests.** `set_keeps_what_it_is_not_given_and_prints_it`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** A script that relied on the reset must name the option.
