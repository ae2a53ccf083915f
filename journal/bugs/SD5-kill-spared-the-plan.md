# SD5. `cancel --kill` did not kill a plan

**How it showed.** The plan ran its `finally` and went on writing, while the tick was shown as ended.

An independent tester (a model) found it.

**The cause.** The driver polled the batch, and sent the plan a plain cancellation.

**The fix.** `cancel` and `close` act on the plan's batch first, with the same reason. A tick runs until its plan has an outcome.

**The tests.** `kill_close_and_forget_reach_the_plan`, in `crates/cli/tests/cluster/schedules/plans.rs`. The model in `crates/model/src/schedule/` fails without the rule.

**What it cost.** Those commands take one more round for a tick's batch.
