# EE4. A program cannot read all that `dir(math)` lists

`inspect.getmembers(math, callable)`, or `getattr(math, name)` for each name in `dir(math)`, is `Unsupported` at `math.__loader__`. At a top level it fails the build. Release 0.4 runs both.

**Found by** an independent tester (a model).

**Cause.** From reading the code. `dir` of a library module now gives CPython's names (`_listed_names` in `machine/src/interpreter/imports.py`). `vars` gives a stand-in for a private one that we lack, but `getattr` stops.

**Test.** `tests/cases/run EE4`.
