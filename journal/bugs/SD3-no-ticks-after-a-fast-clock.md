# SD3. After a fast clock was mended, a schedule never ticked

**How it showed.** One node led for a few seconds with its clock 30 days ahead. The next 30 days' ticks were skipped, and `show` said that all was well.

An independent tester (a model) found it.

**The cause.** The cursor followed one host's clock, and never went back.

**The fix.** Ticks go by the median of a node's clock and its neighbours'. If most were ahead, the ticks that were missed for their age come due again. A cursor that is still in the future shows as failing, and `set` puts it back. [Decision 1012](../decisions/1012-clocks-and-copies-of-schedules.md).

**The tests.** `a_keeper_whose_clock_is_ahead_forgets_nothing_and_misses_no_tick`, in `crates/cli/tests/cluster/schedules/keeping.rs`. `ticks_that_fast_clocks_have_missed_come_due_again_but_slow_clocks_repeat_none`, in `crates/schedule/src/tests.rs`.

**What it cost.** Nothing.
