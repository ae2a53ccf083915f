# EE4. A loop over `dir(math)` stopped at `__loader__`.

`{k: getattr(math, k) for k in dir(math)}` was `Unsupported`. It ran in release 0.4.

**Found by** an independent tester (a model).

**Cause.** Since [PY12](PY12-listing-builtins.md), `dir` lists CPython's names, and `getattr` refused two of those.

**Fix.** `__loader__` and `__cached__` give the stand-in that `vars` gives, any use of which is `Unsupported`. So do the three private classes of `itertools`. `builtins` has `None`, `True` and the other names that it lists.

**Test.** `tests/language/class/builtins_of_the_library.py` and `builtins/listing_a_module_of_the_library.py`. On real nodes, `tests/cases/run EE4`.

**Cost.** `inspect.getmembers` still stops in 12 of the 17 modules that can be listed, such as `json`, `errno` and `time`, at a name that only CPython has. Release 0.4 went through, but listed our names in place of CPython's:
42 for `errno`, which has 139. A program that then kept only names that both have was right there, and now stops. A stand-in for each missing name would give wrong answers to `callable` and `isinstance`.
