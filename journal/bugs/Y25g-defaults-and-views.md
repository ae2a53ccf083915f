# Y25g. Replacing the defaults of a dataclass's `__init__`, and `type` of a view of `globals()`, were `Unsupported`

**How it showed.** Programs that did either stopped after the fix of Y25d, though some had given CPython's result.

Who found it was not recorded.

**The cause.** The initializer binds its own arguments from a fixed signature, and the views are objects of our own classes.

**The fix.** An assignment to `__defaults__` or `__kwdefaults__` changes that signature. A stand-in may name the class that `type` gives for it.

**The tests.** `dataclasses/replaced_defaults.py` and `scope/views_of_globals.py` in `tests/language`. The first replaces the row that expected `Unsupported`.

**What it cost.** Each dataclass has one more function.
