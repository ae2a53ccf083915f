# PY3. `retry --code` took an edit of a function that a writer and a reader share

**How it showed.** An agent stored a count under `key(sku)`. The correction changed `key`, and a later line found nothing. This is what [UF1](UF1-one-edit-with-two-effects.md) left open.

**Found by** an independent tester (a model).

**The cause.** One changed statement counted once, however many lines called its function.

**The fix.** It counts once for each way in which `main` comes to it. See [decision 1030](../decisions/1030-every-difference-is-an-edit.md).

**The test.** `an_edit_counts_once_for_each_use_of_its_function` in `conformance/tests/migration/rule.rs`. `a_function_with_one_use_may_change_after_it_has_run` has the corrections that are still taken.

**What it cost.** A fix to a helper that has two callers, and has run, needs `--keep-values`.
