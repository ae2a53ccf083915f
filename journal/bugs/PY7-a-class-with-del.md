# PY7. A package's class with a `__del__` could not be made again, and lost its signature

**How it showed.** With `dataclass(slots=True)` each call raised `TypeError`. `inspect.signature` showed no parameters, and an instance from `object.__new__` was never finalized.

**Found by** an independent tester (a model).

**The cause.** The class was given a `__new__` that watched its instances, and that was tied to the first class.

**The fix.** The built-in `__new__` watches the instance, and the quick ways to make one decline for such a class. The mark of a watched instance is kept among its slots, so `vars` does not show it.

**The test.** `a_class_with_a_finalizer_is_like_any_other` in `compiler/tests/packages.rs`.

**What it cost.** One test of a flag for each instance. While a cluster is being upgraded, a node of 0.4 that runs a program of this release does not watch these instances, so their `__del__` does not run there.
