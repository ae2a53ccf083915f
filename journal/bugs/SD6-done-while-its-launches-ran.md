# SD6. After a failover, a tick was done while its launches ran

**How it showed.** It stayed done when they all failed.

An independent tester (a model) found it.

**The cause.** The driver remembered the homes of the lines that it had seen, and a new driver had seen none.

**The fix.** Nothing remembers homes. The batch is asked for them. [Decision 1010](../decisions/1010-a-tick-is-read-from-its-batch.md).

**The tests.** `a_tick_runs_until_its_launches_end_even_if_its_driver_has_seen_none`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** Without registries every place is asked, so a tick is not seen to end while any is down.
