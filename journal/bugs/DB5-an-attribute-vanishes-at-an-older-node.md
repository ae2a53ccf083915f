# DB5. An attribute vanishes at a node of release 0.4.

During an upgrade, an agent that release 0.4 had built made `SimpleNamespace(**{Field.RATE: 5})` at an upgraded node, where `Field` is a `StrEnum`. It hopped to a node of 0.4, and there `getattr(row, "rate", 0)` gave 0.
It gives 5 if all the nodes run either release. A hop must not change an agent's values.

A top-level instance that the new command has built with `self.__dict__.update(keywords)` lacks the attribute on nodes of 0.4 too.
And a stored program's own library does not expect such keys: with a `(str, Enum)` member, its `SimpleNamespace` now prints as `namespace(Field.RATE=5)` on upgraded nodes. These two have no case.

**Found by** an independent tester (a model).

**Cause.** Since the fix of [CE7](CE7-a-keyword-loses-its-class.md), a keyword keeps its class, also in a stored program and before `upgrade finalize`. So the instance's `__dict__` has the enum's member as its key.
Release 0.4 finds an attribute only by a plain key. It made keywords plain, so it does not have this bug, and neither did the code before that fix.

**Test.** `keyword_classes:hop-to-an-older-node` in `tests/cases/`.

**Fix.** The fix of CE7 was undone.
