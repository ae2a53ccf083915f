# L13. Raising while handling an exception that had moved used up the memory budget.

**How it showed.** The agent failed with `BudgetExceeded`, which it could not catch.

An independent review of places reported this bug before the round of fixes.

**Cause.** Linking the new exception to its context used the tombstone, which raised `Moved`, which was linked in the same way.

**Fix.** A chain of exceptions ends at a tombstone, both when it is linked and when it is reported.

**Test.** In `crates/place/tests/transcripts/`: `raising_while_handling_an_exception_that_has_moved_is_an_ordinary_error`.

**Cost.** None.
