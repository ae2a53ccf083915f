# SD23. The loss of one of two regions deleted every schedule

**How it showed.** `schedule list` exited 0 with nothing, and the gauges were gone.

An independent tester (a model) found it.

**The cause.** The copies were at an even distance among the places, and places are dealt to regions in turn.

**The fix.** Other regions come first, and then places that share the fewest nodes. There are two copies, or one for each other region up to four.

**The tests.** `a_change_is_confirmed_only_once_another_region_has_it`, in `crates/cli/tests/cluster/schedules/keeping.rs`.

**What it cost.** Nothing.
