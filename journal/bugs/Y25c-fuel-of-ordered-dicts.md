# Y25c. Programs that read an `OrderedDict` ran out of fuel

**How it showed.** Ten million turns of a loop over an `OrderedDict`, or a few hundred rows that each held a thousand of them, exhausted a step's fuel. Both had worked before the fixes of Y14d, Y17 and Y25.
So had a long loop that asked a subclass of `Decimal` whether it was zero.

Who found it was not recorded.

**The cause.** Those fixes gave the class an iterator that was written in Python. `dict`, `list` and the JSON writer took that for a program's override, and also went the slow way.
Every method of a subclass of `Decimal` first made a plain copy.

**The fix.** The iterator is a dict's own again, and checks the count of changes natively. `dict`, `list` and JSON read the plain dict unless a subclass overrides a method that they would call.
The methods of `Decimal` that only read its fields make no copy.

**The test.** `reading_an_ordered_dict_takes_about_as_much_fuel_as_reading_a_dict` in `crates/compiler/tests/build.rs`. `collections/ordered_changes_in_a_loop.py` still passes.

**What it cost.** The machine has another native, so the format of modules is now 7. The iterator's class has a dict's name, as it had before Y14d.
