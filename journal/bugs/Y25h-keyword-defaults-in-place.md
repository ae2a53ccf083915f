# Y25h. A change in place to the `__kwdefaults__` of a dataclass's `__init__` had no effect

**How it showed.** After `Parcel.__init__.__kwdefaults__["zone"] = "south"`, `Parcel()` still had the old zone. At 8d0f41d such a program raised `TypeError`.

This bug was found by reading the changes to tests for [the check of the promises](../decisions/111-checking-the-promises.md).

**The cause.** The initializer bound its arguments from its own list of defaults, which [only an assignment](Y25g-defaults-and-views.md) changed.

**The fix.** The signature holds that very dict, and the native that binds the arguments reads it at each call.

**The tests.** `tests/language/dataclasses/keyword_defaults_in_place.py`, and the case `keyword-default-changed-in-place`.

**What it cost.** A dataclass with keyword-only fields pays about one more unit of fuel for each field of a new instance.
