# EE4. A loop over `dir(math)` stopped at `__loader__`.

`{k: getattr(math, k) for k in dir(math)}` was `Unsupported`. It ran in release 0.4.

**Found by** an independent tester (a model).

**Cause.** Since [PY12](PY12-listing-builtins.md), `dir` lists CPython's names, and `getattr` refused two of those.

**Fix.** `__loader__` and `__cached__` give the stand-in that `vars` gives, any use of which is `Unsupported`.

**Test.** `tests/language/class/builtins_of_the_library.py`. On real nodes, `tests/cases/run EE4`.

**Cost.** None. In a module such as `json`, the loop still stops at `__builtins__`, or at a private name that only CPython has.
