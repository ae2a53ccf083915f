# Y25h. A change in place to the `__kwdefaults__` of a dataclass's `__init__` has no effect

**This is open.**

**How it showed.** After `Parcel.__init__.__kwdefaults__["zone"] = "south"`, `Parcel()` still had the old zone. At 8d0f41d such a program raised `TypeError`.

**The cause.** The initializer binds its arguments from its own list of defaults, which [only an assignment](Y25g-defaults-and-views.md) changes.

**A likely fix.** The natives `_bind` and `_fill` could read keyword defaults from that dict. Doing so in Python would cost fuel at every call, in programs that are right today.

**The test.** The case `language:keyword-default-changed-in-place` is expected to fail.
