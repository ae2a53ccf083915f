# SD1. A plan that outlived a lost child launched nothing more, and was done

**How it showed.** The plan caught `AgentFailed` and yielded ten more lines. None ran, and the tick succeeded.

An independent tester (a model) found it.

**The cause.** The driver read only the output before the gap that a loss leaves. A plan that paused after a loss counted as deadlocked.

**The fix.** The driver reads the whole output, and checks the lines' numbers and the count that the plan returns. From format 16 a paused plan is not deadlocked, and its home drops taken lines after a gap too.

**The tests.** `a_child_that_fails_or_is_lost_fails_the_tick_and_loses_no_line`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** Before `upgrade finalize`, such a plan still fails at its next pause, loudly.
