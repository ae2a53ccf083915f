# TF9. `items()` ran out of fuel on a node of ca691e6b

**How it showed.** A program built by the new command failed with `BudgetExceeded` when it summed 450,000 rows in one step on an old node.

An independent tester (a model) found it, before any release had it.

**The cause.** An old node cannot say whether a page is current, so the loop reads row by row. It also caught two `TypeError`s for each row.

**The fix.** The loop asks the node once in 256 rows. On a new node, the check of each row is one call shorter.

**The tests.** `crates/cli/tests/cluster/rolling/from_its_library.rs`. Its test for the full million rows is expected to fail.

**What it cost.** It is only partly fixed. On an old node each row still takes two requests, so a step has fuel for about half a million. Using pages there would bring back SP2 and KN17.
