# C8e. With a large budget, a top level that never ended could stop every node from building programs

**How it showed.** By reading the fix for [C8d](C8d-odd-files.md). The operator's fuel now applied to a top level that a node runs, without a bound. A node builds one program at a time and cannot stop a build, and the
Python client tries the next node after 30 s. So one endless loop, launched with fuel that was meant to be unlimited, would hold up every client that sends source, until each node was restarted.
The same fix made `Program.from_file("/dev/fd/N")` fail for a pipe.

Who found it was not recorded.

**Cause.** Fuel is all that ends a build. A link to a pipe has no target that can be opened.

**Fix.** A node gives a top level at most ten times the default fuel. The Python client follows a link only if its target exists, as the command does.

**Tests.** `no_budget_lets_a_top_level_keep_a_node_from_building_for_ever` in `server/src/http/budgets.rs`, and `test_a_program_may_be_read_from_a_pipe` in `python/tests/test_program.py`.

**Cost.** A top level that needs more fuel is refused with `BudgetExceeded`, and must be launched with the command.

The fix of [C8g](C8g-large-builds.md) has since replaced that bound, and its test.
