# CE5. `retry --code` misses the uses of some changed values.

A top level made `attrgetter("factor")`, and a function applied it to a class. The correction changed that attribute. With no flag it was taken, and the agent booked 1250 where both programs book 12.50.

These were taken too, and gave one value before the wait and another after it. They have no case:

| the change | how it was read |
|---|---|
| the class given to `Base.register` of an abstract class | `isinstance` |
| a logger's level | `isEnabledFor` |
| an entry of a dict | two subscripts of what `max(A, B, key=len)` returned |
| a constant | `print` under `redirect_stdout` |
| an enum's value, in an agent that release 0.4 built | a loop over the enum |
| a dataclass's `eq` or a field's `compare`, in such an agent | `==` |

**Found by** an independent tester (a model).

**Cause,** from reading the code. A member is linked to the routine that spells its name, and here that is a top level, to which `main` does not lead (`machine/src/image/migrate/uses.rs`).
The others are exempted by `BOOKKEEPERS`, `CONSUMERS`, `is_only_shown`, and the special members that `Differences::classes` skips between releases. Release 0.4 takes the case's correction too.

**Test.** `hidden_uses:getter-of-a-top-level` in `tests/cases/`. It is open.
