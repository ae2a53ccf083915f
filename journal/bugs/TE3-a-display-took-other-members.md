# TE3. A set display took another's members

**How it showed.** After the fix of [KN20](KN20-small-differences.md), `{1.0, 1, 2}` gave `{1, 2}` if the file also had `{1, 1.0, 2}`.

An independent tester (a model) found it, in an attack on that fix.

**The cause.** Displays were matched by all their spellings, before equal members were dropped. And they were met in our order, whereas CPython compiles a comprehension's first iterable last.

**The fix.** `constant_sets.rs` walks the file in CPython's order, and leaves alone a display with a whole or a computed float.

**The test.** `tests/language/set/orders_of_constants_and_views.py`.
