# Y21c. A class of `attrs` with slots could not inherit from another

**How it showed.** Importing the package `outcome` raised `AttributeError: type object 'Outcome' has no attribute '__weakref__'`.

Who found it was not recorded.

**The cause.** `attrs` reads each name in a base's `__slots__` from the class. The descriptor of `__weakref__` was in the class's `__dict__`, but was not an attribute.

**The fix.** It is one now.

**The test.** `tests/language/class/slot_for_weak_references.py`.

**What it cost.** Nothing.
