# Y14g. `Decimal`, `date` and other C classes had a `__slots__`

**How it showed.** A review of the language found it. A common JSON encoder writes the slots of an object that has `__slots__`, and otherwise its `str`. It wrote the private
fields of a `Decimal` or a `date`, where CPython gives `"1.50"` and `"2024-01-02"`. A match also had an `__iter__`, and the result of `isocalendar()` a `__dict__`.

**The cause.** These classes are written in Python here, and keep their state in slots ([Y14c](Y14c-state-of-library-objects.md)). A match had `__iter__ = None`, so that its `__getitem__` did not make it a sequence.

**The fix.** A class that stands for a C class says `__c_slots__`, which the machine treats as `__slots__`. Such a class is not iterated through its `__getitem__`.

**The test** is `tests/language/standard/c_classes_have_no_slots.py`.

**What it cost.** Nothing that we measured. A `contextvars.Context` still inherits the empty `__slots__` of `Mapping`.
