# UR2. A `plan` from `import *` was ignored

**How it showed.** `main(due)` ran once, and the night was done.

An independent tester (a model) found it.

**The cause.** Only the names that the main file spells were searched.

**The fix.** `main` and `plan` are found by one function, as an attribute of the module is. A main file with `__getattr__` and no `plan` is refused.

**The tests.** `an_imported_plan_runs_and_its_decimal_is_refused_and_every_view_says_so`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** A schedule that was set before must be set again.
