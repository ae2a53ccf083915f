# Y14f. `format`, `complex` and `timedelta` called other methods of a numeric subclass than CPython's do.

Who found it was not recorded.

| how it showed | the cause | the fix |
|---|---|---|
| `format(x, ".2f")` ignored the `__float__` of a subclass of `int`. | It formatted the plain integer. | It converts first. |
| `complex(x)` ignored the `__float__` of a subclass of `float`. | It converted as `math` does. | It converts as `float` does, and `cmath` goes on as before. |
| `timedelta * x` called `x.__rmul__` three times, `/` called `__rdivmod__`, and `timedelta(days=x)` did not call `__mul__`. | They were the Python module's. | They do the C module's operations. |

**The test.** `tests/language/subclass/numbers_as_arguments.py`.

**What it cost.** Nothing.
