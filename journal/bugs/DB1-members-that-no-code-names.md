# DB1. `retry --code` misses the members that no function names.

A function read a property through `case Unit(found)`, before a hop and after it. The correction changed that property. With no flag it was taken, and the agent booked 1250 where both programs book 12.50.
The reference counts an edit in a function once for each call, and takes uses that cannot be counted to be several.

The same happens to a new method that only `isinstance` of a runtime protocol looks for, and to an attribute in a template that the agent has put together.

**Found by** an independent tester (a model).

**Cause,** from reading the code. A member is linked to the routines that spell its name (`machine/src/image/migrate/uses.rs`). Here the name is in `__match_args__`, in the protocol's body, or in no single constant.
The fix of [CE5](CE5-uses-that-the-check-does-not-count.md) added to the list of ways to find a member (`finds_members` in `past.rs`), and these three are not on it. Release 0.4 takes them too, as did the code before that fix.

**Fix.** `lookups.rs` asks how a name can come to a lookup without being spelled, whichever construct then makes it. A name in a tuple or a list of the program's counts as many uses.
So does a member that only one version has, if another of the program's objects holds its name. The exemption of new methods is deleted.
If the program can run `hasattr`, `dir` or the `format` of anything but a literal, every member that is no plain method counts as many.

**Cost.** More harmless corrections need `--keep-values`, such as a class's constant in a program that calls `hasattr`.

**The library is no longer a list of readers.** `inspect.getattr_static` or `pickle.loads`, given a computed name, still found a changed member or global unseen. Now every module of the library may find anything unless it is known to be plain (`reflection.rs`).
We chose the plain ones from a scan of the library's source for lookups by a name that is no constant. So a launch that may have used `inspect`, `pickle` or `argparse` needs `--keep-values` for most corrections.

**Test.** `unnamed_uses:positional-pattern`, `method-of-a-protocol` and `joined-template` in `tests/cases/`. `migration/unnamed.rs` in the conformance suite has more forms.
