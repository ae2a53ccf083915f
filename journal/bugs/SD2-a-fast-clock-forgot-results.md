# SD2. One fast clock forgot every kept result

**How it showed.** A node that led the first place with its clock two days ahead forgot all batches that had `--keep 1d`.

An independent tester (a model) found it.

**The cause.** An expiry was a time of day, compared with one host's clock.

**The fix.** From format 16, `--keep` is timed by the keeper's steady clock. Before that, and for expiries that release 0.4 has stored, the median of the nodes' clocks decides. [Decision 1012](../decisions/1012-clocks-and-copies-of-schedules.md).

**The tests.** `a_keeper_whose_clock_is_ahead_forgets_nothing_and_misses_no_tick`, in `crates/cli/tests/cluster/schedules/keeping.rs`. `a_batch_is_forgotten_by_the_steady_clock_after_its_last_launch`, in `crates/schedule/src/tests.rs`.

**What it cost.** A batch is forgotten late by any time for which the keeper's clock stood still, and by up to an eighth of `--keep` after a repair or a change of keeper.
