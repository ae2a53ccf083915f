# CE11. The end of `main` erases a held child's failure.

A child was held with a `TypeError`. Another agent called `cancel()` on the handle of `main`. The launch reported the child only as `Cancelled`, although its owner had never given the hold up. A final failure of `main` did the same.

**Found by** an independent tester (a model), who saw the first form once.

**Cause.** The home reported a hold's failure only if the child's own handle ended the hold.

**Fix.** It reports it whenever the program's own cancellation ends the hold, where the wait is interrupted (`LaunchMut::report_unrepaired`).

**Test.** `transcripts/held_children.rs`: `a_hold_that_ends_with_main_keeps_its_failure`.

**Cost.** Such a child has two reports: its failure, and its `Cancelled`. It needs format 16.
