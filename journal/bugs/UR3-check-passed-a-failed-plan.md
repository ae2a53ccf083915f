# UR3. `results --check` exited 0 for a night whose plan had failed

**How it showed.** `batches --failures` also said that there were none.

An independent tester (a model) found it.

**The cause.** Launchers were consulted only with `--wait`.

**The fix.** `--check` implies `--wait`, and a batch's failures have `plan_error`.

**The tests.** `an_imported_plan_runs_and_its_decimal_is_refused_and_every_view_says_so`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** `--check` now waits for a batch that still runs.
