# Y9k. Leaving a loop over `itertools.groupby` never closed the generator that it read

**How it showed.** After `next(key for key, _ in groupby(shares()))`, the caller stayed inside the generator's `with localcontext(prec=3)`, and nothing said so.

Who found it was not recorded.

**The cause.** Our `groupby` and its current group held each other, and a generator that only a cycle holds is never closed. CPython's does not hold its group.

**The fix.** The two share a number instead.

**The test.** `tests/language/generator/dropped_inside_groupby.py`.

**What it cost.** Nothing.
