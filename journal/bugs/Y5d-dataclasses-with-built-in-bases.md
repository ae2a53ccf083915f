# Y5d. A hashable dataclass with a built-in base was hashed as that base

**How it showed.** A frozen dataclass that inherits from `dict` was unhashable. One that inherits from `str` had the hash of its text, and not that of its fields.

Who found it was not recorded.

**The cause.** Such a class stores only the names of its fields, and the machine looks at a built-in value before it looks for those.

**The fix.** A dataclass with such a base gets a real `__hash__`.

**The test.** `tests/language/dataclasses/hash_with_a_built_in_base.py`.

**What it cost.** Such keys are slower, like any others with their own `__hash__`.
