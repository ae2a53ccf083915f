# CE7. A keyword loses its class.

`label(**{Column.UNITS: 3})` gave its function the plain string `"units"`, where CPython gives the enum's member. `dict(row, **changes)` does the same. So the key prints otherwise, and has no `name`.

**Found by** an independent tester (a model).

**Cause.** A call makes each keyword plain (`machine/src/interpreter/call.rs`), also one that goes into `**kwargs`. Release 0.4 does so too.

**Fix.** A keyword stays as it is given. It is made plain only for a native that just reads it. That lets such keys into `self.__dict__.update(kwargs)`, where an attribute was found only by a plain key, so a lookup by name now finds a subclass's too.

**Test.** `text_subclasses:member-as-a-keyword` in `tests/cases/`. `tests/language/subclass/text_as_a_keyword.py` has CPython's output.

**Cost.** A keyword whose class has its own `__hash__` is now `Unsupported` where it would go into a dict.
Each call of a method must find that the instance lacks that name. At first that took a second pass if the instance had an attribute with a long name. Now the one pass also looks at each key that is an object (`Heap::lookup_short_name`).
