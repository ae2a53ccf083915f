# CE6. A dict's `repr` calls the methods of a subclass of `str`.

An object's `__repr__` returned markup, which escapes whatever is added to it. A dict that held the object was shown as `{&#x27;name&#x27;: <input>}`. CPython and release 0.4 show `{'name': <input>}`.
A named tuple, a `SimpleNamespace` and an `OSError` likewise call the subclass's `__format__`.

**Found by** an independent tester (a model).

**Cause.** Since the fix of PY4, `repr` hands the subclass on. `_repr_entries` (`machine/src/library/text/prelude.py`) joins key and value with `+`.

**Fix.** Where the library stands for CPython's C, it takes the plain string out of what `repr` or `str` gives, before it builds a longer text. A comparison of 37 more kinds of text with CPython found two that had been missed: a `datetime`'s zone, and the error of a deque's `index` or `remove`. A dataclass still calls `__format__`, as its f-string does in CPython.

**Test.** `text_subclasses:markup-in-a-dict` in `tests/cases/`. `tests/language/subclass/text_inside_a_repr.py` has CPython's output.

**Cost.** A call for each item. A program carries its own prelude, so one that release 0.4 built keeps the `+`, and shows the bug on a newer node until it is built again.
