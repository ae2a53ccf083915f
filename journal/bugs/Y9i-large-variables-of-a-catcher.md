# Y9i. A caught exception took its catcher's large list along on a hop

**How it showed.** A function kept a generator and 20 MB in one list, and returned an exception that it had caught. The next hop was refused as too large. It had worked before the fix of Y9e.

Who found it was not recorded.

**The cause.** The exception kept each variable that held a generator, whole.

**The fix.** Of a variable that reaches more than 64 KiB, it keeps only the generators.

**The tests.** The case `hop-with-a-handlers-frame`, and `a_caught_exception_hops_without_the_large_variables_of_its_catcher`, which measures the hop.

**What it cost.** If the program takes the generator out of that large value while it still has the exception, the generator is closed only when the exception goes.

**What is left.** Dropping 6,000 such exceptions one by one still stops, though 3,000 work (`thousands-of-handlers-frames-dropped`). That is part of Y9f. Undoing Y9e for them would silently close their generators too early.
