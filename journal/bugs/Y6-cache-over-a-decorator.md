# Y6. A cache around a decorated function skipped the decorator

**How it showed.** `functools.cache(with_vat(net))` gave the net price if `net` was cached too, and a cached `partial` raised `ValueError`.

An independent review of the language reported this bug before the round of fixes.

**Cause.** `partial` and the cache kept their function in their `__dict__`, which `update_wrapper` copies from the inner wrapper over the outer one's.

**Fix.** Both keep their state in slots, which since Y21 are not in the `__dict__`.

**Test.** `tests/language/library/cache_over_wraps.py`. `tests/oracle/objects.py` makes random programs of this kind, and 300 of them gave CPython's output.

**Cost.** None.
