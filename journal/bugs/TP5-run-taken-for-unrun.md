# TP5: `retry --code` took code that had run for unrun

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A renamed list lost what a log handler, or a function passed as a default, had added.

**Cause:** The search for code that may have run followed only the globals that ops name.

**Fix:** It also follows the frames' defaults and cells, `globals()`, and the library's state. After `__subclasses__` or `sys.modules`, any code may have run.

**Test:** `a_function_counts_as_run_however_it_may_have_been_reached` in `crates/conformance/tests/migration/misplaced.rs`.

**Cost:** The search visits the library modules that the agent has used.
