# PY11. `inspect.signature(map)` was empty

**How it showed.** CPython raises `ValueError`, on which `toolz` relies. `toolz.curried.map(str)` raised `TypeError`.

**Found by** an independent tester (a model).

**The cause.** A built-in class with no signature in our table fell through to `object`'s. Likewise, what CPython writes in C and we write in Python showed our parameters.

**The fix.** The table decides for every built-in class. It now also has the functions and classes that are in C in 23 modules.

**The test.** `tests/language/standard/stand_ins_have_cpythons_signatures.py`.

**What it cost.** The table has 25 KB of source, and ships with each program that imports `inspect`.
