# SD7. A plan that ran out of fuel lost its last lines

**How it showed.** Of 2,000 lines that a plan had yielded before it began to loop, the last were not launched.

An independent tester (a model) found it.

**The cause.** A step that exceeds its budget is dropped with its output, and a plan's step has many lines.

**The fix.** The step runs again, and the machine asks for a `sleep(0)` after its last line, as a step ends at its last passed `join`. If that fails too, half as many lines are tried. Stored programs need no change.

**The tests.** `what_a_plan_prints_is_no_line_and_a_dropped_step_loses_none`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** The failing step runs up to three times.
