# EH2. Rules that share a namespace stop if its builtins are set again

A top level evaluated two rules in one namespace, and gave it a new, equal `__builtins__` before each. The first rule has a generator expression, and calling it was `Unsupported`. CPython and release 0.4 run it.

**Found by** an independent tester (a model).

**Cause.** Since evaluated code keeps the builtins that it began with, `_in_module` (`machine/src/interpreter/evaluate.py`) refuses to make a function once the namespace has another object there. Each comprehension is such a function.

**Test.** `tests/cases/run EH2`.
