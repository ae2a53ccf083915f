# SD21. A plan's child failed, and left no trace

**How it showed.** A child that the plan never joined raised. The tick was done, and the report was forgotten.

An independent tester (a model) found it.

**The cause.** The driver looked only at the result of the plan's `main`.

**The fix.** Any failure in the plan's outcome is the tick's error. A failed plan's outcome is kept with the tick's batch.

**The tests.** `a_child_that_fails_or_is_lost_fails_the_tick_and_loses_no_line`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** A plan that catches its child's failure now fails its tick, as `results --check` does for a launch.
