# CE4. `retry --code` takes a dict's new key, although its absence was caught.

A function looked a currency up, and fell back to 100. The correction added that currency to the dict. With no flag it was taken, and the agent booked 1250 where both programs book 12.50.
The reference exempts a new key only if nothing catches the `KeyError`.

**Found by** an independent tester (a model).

**Cause.** `may_catch` (`machine/src/image/migrate/uses.rs`) looks for the error's name in the program's own functions. It misses `except MISSING:` with a tuple of classes, the `get` that a `Mapping` inherits, and an `__exit__` that returns true. Release 0.4 takes these too.

**Fix.** The check looked for a handler that could take the error, and accepted if it found none, against [the rule](../decisions/1030-every-difference-is-an-edit.md). Now `failures.rs` must show that the error ends the agent: the read stands under no handler that can do anything but raise it again, in a top-level function that is only ever called by name, from places of which the same holds. The same goes for a global that only the new code has. `may_catch` is gone.
The first form allowed no handler at all. Every `for` loop has one, which drops its iterator, so an older test of an accepted correction failed.

**Test.** `hidden_uses:errors-in-a-constant` and `get-of-a-mapping` in `tests/cases/`. `constants.rs` in the migration tests has four ways to catch, and a read that nothing can catch.

**Cost.** A new key or global that is read in two places needs `--keep-values` if a read is in a method, a lambda, a generator, a `with`, or a `try` other than one with a short `finally`, or if the program uses `getattr`. One read is taken as before.
