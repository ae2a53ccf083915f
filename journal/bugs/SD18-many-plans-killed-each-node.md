# SD18. Twenty plans at once got each node killed for memory

**How it showed.** On hosts of 1 GiB, each node that took over was killed in turn.

An independent tester (a model) found it.

**The cause.** The driver made a future of 4 KB for every line of every plan's round, and counted none.

**The fix.** It reserves memory, by owner, before it reads a plan's output, and makes a line's future only as it is sent. [Decision 1011](../decisions/1011-passes-over-a-plans-output.md).

**The tests.** `lines_that_wait_for_a_region_hold_nothing_that_other_plans_need`, in `crates/cli/tests/cluster/schedules/plans.rs`. No test measures the memory. The tester's script now peaks at 375 MiB.

**What it cost.** Plans take turns: the operator's have room for about four full windows, and one owner's for one.
