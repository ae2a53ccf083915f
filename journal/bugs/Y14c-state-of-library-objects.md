# Y14c. The objects of `itertools` and other C modules showed their state, and `count *= [1]` was accepted (also Y12b)

**How it showed.** `vars` of a `chain`, a pattern, a match, a hash or a `csv.reader` gave its private fields, so a JSON encoder that tries `__dict__` first wrote those. A subclass of `chain` with its own `__init__` had no state.
`count *= [1]` gave a list where `count` was of a subclass of `int`, and CPython raises `TypeError`.

Who found it was not recorded.

**The cause.** These classes are written in Python, and had no slots. CPython never repeats the right side of `*=` if a program defined the class of the left.

**The fix.** The classes have slots, and those of `itertools` are set up by `__new__`. `*=` follows CPython's rule.

**The tests.** `tests/language/subclass/state_of_c_classes.py`, and `oracle::objects`, which no longer avoids `*=`.

**What it cost.** Making an object of `itertools` no longer takes the fast tier's path for `__init__`.
