# DB6. The `vars` of a class cannot be listed.

A function made a class from its keywords, with `type("Settings", (), values)`, and one keyword was a member of a `StrEnum`. A loop over `vars(made).items()` raised `KeyError`, where CPython gives the entry. `Field.RATE in vars(made)` is false.

**Found by** an independent tester (a model).

**Cause.** `_ClassEntries.get` (`machine/src/interpreter/class_dict.py`) finds a name only if its type is exactly `str`, and the loop looks up each key that it lists.
Keywords were plain until the fix of [CE7](CE7-a-keyword-loses-its-class.md), so release 0.4 and the code before that fix run this loop rightly. They raise the same error if the key comes from a dict display.

`setattr(instance, Field.RATE, 5)` also stores a plain key, where CPython keeps the member.

**Test.** `keyword_classes:vars-of-a-class` in `tests/cases/`.

**Fix.** The fix of CE7 was undone.
