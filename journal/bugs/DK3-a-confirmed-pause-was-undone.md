# DK3. A confirmed `pause` or `delete` was undone by a loss

**How it showed.** With the two copies' places down, changes exited 0. Once the keeper was declared lost, the schedules ticked again.

An independent tester (a model) found it.

**The cause.** A change waited a second for its copies, and ignored their errors.

**The fix.** A change succeeds only once a second place has it. If the usual ones are silent, any that shares no majority of nodes with the keeper will do. [Decision 1012](../decisions/1012-clocks-and-copies-of-schedules.md).

**The tests.** `a_change_is_confirmed_only_once_another_region_has_it`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** A change waits if no such place answers.
