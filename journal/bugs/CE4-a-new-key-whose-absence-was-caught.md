# CE4. `retry --code` takes a dict's new key, although its absence was caught.

A function looked a currency up, and fell back to 100. The correction added that currency to the dict. With no flag it was taken, and the agent booked 1250 where both programs book 12.50.
The reference exempts a new key only if nothing catches the `KeyError`.

**Found by** an independent tester (a model).

**Cause.** `may_catch` (`machine/src/image/migrate/uses.rs`) looks for the error's name in the program's own functions. It misses `except MISSING:` with a tuple of classes, the `get` that a `Mapping` inherits, and an `__exit__` that returns true. Release 0.4 takes these too.

**Test.** `hidden_uses:errors-in-a-constant` and `get-of-a-mapping` in `tests/cases/`. It is open.
