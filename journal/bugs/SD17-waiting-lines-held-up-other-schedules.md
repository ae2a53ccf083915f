# SD17. Lines that waited for an offline depot held up every schedule

**How it showed.** Another owner's tick of one launch took many seconds.

An independent tester (a model) found it.

**The cause.** Each try at a silent place held a shared permit for 5 s.

**The fix.** Of such a line only its number is kept. One task probes the place, and the line is read again once that answers.

**The tests.** `lines_that_wait_for_a_region_hold_nothing_that_other_plans_need`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** The lines that first meet a silent place still hold their room for 5 s.
