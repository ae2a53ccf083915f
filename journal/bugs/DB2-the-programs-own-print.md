# DB2. `retry --code` takes the program's own `print` for the builtin.

A program defined a `print` that keeps its lines, and read them back. The correction changed a constant that it printed before a hop and after it. With no flag it was taken, and the agent booked 1250 where both programs book 12.50.
The reference exempts only a `print` that the program cannot read back. `print = partial(print, file=buffer)` and `print = lines.append` do the same.

**Found by** an independent tester (a model).

**Cause,** from reading the code. `only_shown` (`machine/src/image/migrate/uses.rs`) goes by the name that is called, and does not ask what that name holds, as `is_consumed` does.
Release 0.4 takes the correction too, as did the code before the fix of [CE5](CE5-uses-that-the-check-does-not-count.md).

**Fix.** A call is the builtin's only if the compiler has bound it to the builtin (`called_builtin`). `is_consumed` had the same mistake for `len = seen.append`, and now asks the same.
The arguments of a `print` were exempt unless they had an op from a list of those that compute. Now they are exempt only if every op loads or formats.

**Cost.** A constant in a conditional expression or a display inside a `print` counts as a use.

**Test.** `unnamed_uses:own-print` in `tests/cases/`. `migration/unnamed.rs` in the conformance suite has more forms.
