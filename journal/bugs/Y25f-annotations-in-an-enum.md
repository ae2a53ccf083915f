# Y25f. An annotation in the body of an enum raised `AttributeError`

**How it showed.** `class Status(Enum)` with a line such as `label: str` could not be defined. With any other metaclass that prepares its own namespace, the annotation could go into another of the class's dicts.

Who found it was not recorded.

**The cause.** A class body asks such a namespace whether it has a name, and then takes what that question found. An annotation took `__annotations__` without asking, and so got whatever had been found last.

**The fix.** That name is looked up.

**The test.** `tests/language/class/annotations_in_a_prepared_namespace.py`.

**What it cost.** Nothing.
