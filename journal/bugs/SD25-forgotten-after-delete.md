# SD25. A restored cluster forgot the batches of a deleted schedule

**How it showed.** The operator deleted the schedule in the paused cluster and resumed it. Eight of ten batches were forgotten.

An independent tester (a model) found it.

**The cause.** A task that was to forget a batch never looked at the schedule again.

**The fix.** An expiry is marked in the schedule first. The driver then holds back launches, reads the schedule and the batch again, and only then forgets. `delete` drops unmarked expiries, and waits for marked ones. [Decision 1012](../decisions/1012-clocks-and-copies-of-schedules.md).

**The tests.** `a_schedule_that_is_deleted_in_a_restored_cluster_forgets_no_batch`, in `crates/cli/tests/cluster/schedules/keeping.rs`. The model in `crates/model/src/schedule/` fails without the rule.

**What it cost.** Two more writes of the schedule for each batch, and `delete` may wait.
