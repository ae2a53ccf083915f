# PY1. `eval` and `exec` saw other variables than in CPython

**How it showed.** In a comprehension, `eval` saw all the function's variables. What `exec` had stored was gone at the next `eval`. `optimize` was ignored, `__builtins__` was a module, and text that CPython refuses for its indent ran.

**Found by** an independent tester (a model).

**The cause.** `_frame_variables` made a new dict of the whole frame at each call, and comprehensions run in their function's frame.

**The fix.** A function that names `locals`, `vars`, `eval` or `exec` has a hidden variable for that dict, which is then kept as CPython keeps it. In a comprehension, only the variables that it uses are seen.
Where no dict is kept, making a variable is `Unsupported`, and so is `optimize`. Two leads are fixed too: any mapping can be `__builtins__`, also for `import` and `class`, and a function's `global` holds for the text's top level.

**The test.** `tests/language/builtins/eval_and_the_callers_frame.py`, and `eval_stops_at_what_it_cannot_do` in `compiler/tests/packages.rs`.

**What it cost.** A function that has called `locals()` holds those values until it ends, as in CPython, so they hop with it.
