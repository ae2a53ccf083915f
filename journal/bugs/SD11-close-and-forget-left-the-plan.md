# SD11. `close` and `forget` left a plan running, and blocked its schedule

**How it showed.** Every later tick waited behind a plan that nothing could end.

An independent tester (a model) found it.

**The cause.** `forget` dropped the closed launcher before the driver's poll saw it.

**The fix.** `close` cancels the plan itself, and `forget` is refused until the plan has ended. The driver takes a forgotten batch for one that is given up.

**The tests.** `kill_close_and_forget_reach_the_plan`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** Nothing.
