# DB1. `retry --code` misses the members that no function names.

A function read a property through `case Unit(found)`, before a hop and after it. The correction changed that property. With no flag it was taken, and the agent booked 1250 where both programs book 12.50.
The reference counts an edit in a function once for each call, and takes uses that cannot be counted to be several.

The same happens to a new method that only `isinstance` of a runtime protocol looks for, and to an attribute in a template that the agent has put together.

**Found by** an independent tester (a model).

**Cause,** from reading the code. A member is linked to the routines that spell its name (`machine/src/image/migrate/uses.rs`). Here the name is in `__match_args__`, in the protocol's body, or in no single constant.
The fix of [CE5](CE5-uses-that-the-check-does-not-count.md) added to the list of ways to find a member (`finds_members` in `past.rs`), and these three are not on it. Release 0.4 takes them too, as did the code before that fix.

**Test.** `unnamed_uses:positional-pattern`, `method-of-a-protocol` and `joined-template` in `tests/cases/`. It is open.
