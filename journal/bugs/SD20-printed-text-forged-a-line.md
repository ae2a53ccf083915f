# SD20. Printed text could forge a line

**How it showed.** A note from outside that held U+001E, `plan`, a number and JSON was launched, and the real lines with lower numbers were passed over.

An independent tester (a model) found it.

**The cause.** Lines and prints shared the plan's output, and only a mark told them apart.

**The fix.** In a plan's launch the machine keeps only what `_Plan.main` prints (`machine/src/agent/plan.rs`). That covers stored programs too.

**The tests.** `what_a_plan_prints_is_no_line_and_a_dropped_step_loses_none`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** Each step compares the end of its batch's name with ` (plan)`.
