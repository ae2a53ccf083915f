# SD22. `history` waited for ever while a launch's first place was down

**How it showed.** It was to print what it knew, and exit 1.

An independent tester (a model) found it.

**The cause.** The home's silence was passed on as an error that clients retry.

**The fix.** The home counts as a silent place. The other places are still asked for the agent.

**The tests.** `lines_that_wait_for_a_region_hold_nothing_that_other_plans_need`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** Such an answer's JSON has the status `running`, beside its `error`. The text says `unknown`.
