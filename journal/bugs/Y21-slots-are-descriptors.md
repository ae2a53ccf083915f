# Y21. A slot was not a descriptor

**How it showed.** A slot did not hide a base's property, so a class that implemented an abstract property with one could not be instantiated. Slots showed in `vars`, and
a special method in a slot was not found.

An independent review of the language reported this bug before the round of fixes.

**Cause.** `__slots__` only limited which names an instance's dict would take. The class itself had nothing under those names.

**Fix.** A class now has a descriptor for each slot (`_Slot`). An instance of a class with slots keeps them in its table, as before, and keeps its `__dict__`, if it needs
one, as one more entry there. The cache of class attributes remembers which of those a name is (`Storage`), so reading a slot still calls nothing. A third field in every
instance would have been simpler, but would have made every instance and every image larger.

**Test.** `tests/language/class/slot_*.py`. `tests/oracle/objects.py` makes random programs of this kind, and 300 of them gave CPython's output.

**Cost.** A class that is defined in a function carries a small object for each slot. An instance that has both slots and other attributes has two dicts, and sets the
others on the slow path.
