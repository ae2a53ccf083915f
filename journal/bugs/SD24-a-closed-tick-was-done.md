# SD24. A plan that `close` cut short was done after a failover

**How it showed.** The tick was shown as `done`, with one of its two lines.

An independent tester (a model) found it.

**The cause.** Any state of the launcher but `Sending` counted as an end, and the lack of an error as success.

**The fix.** Only `Finished` means success. For `Closed`, the driver stops the plan and fails the tick.

**The tests.** `kill_close_and_forget_reach_the_plan`, in `crates/cli/tests/cluster/schedules/plans.rs`. The model in `crates/model/src/schedule/` fails without the rule.

**What it cost.** Nothing.
