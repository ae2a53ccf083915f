# Y13. A frozen dataclass with slots could not be copied or unpickled

**How it showed.** `copy.copy`, `copy.deepcopy` and `pickle.loads` raised `FrozenInstanceError`.

An independent review of the language reported this bug before the round of fixes.

**Cause.** Our `dataclasses` did not add the `__getstate__` and `__setstate__` that CPython gives such a class, so `copy` assigned the fields one by one.

**Fix.** It adds them. It also honours `weakref_slot`, and no longer takes an inherited slot for a field's default.

**Test.** `tests/language/dataclasses/copy_frozen_slots.py`. `tests/oracle/objects.py` makes random programs of this kind, and 300 of them gave CPython's output.

**Cost.** None.
