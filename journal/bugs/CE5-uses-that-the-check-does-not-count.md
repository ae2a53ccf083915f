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

**Fix.** Each exemption now holds only where it is shown to.

- A launch that reaches a getter, `getattr` under another name, a class's `__dict__` or a template with an attribute counts as using `getattr` (`past.rs`). So the methods that those can call count as run, too.
- Registrations with abstract classes are compared. So are the levels of loggers, if the program can ask for one (`library_state.rs`).
- `max`, `min` and `sum` do not consume an argument that they can return.
- A `print` counts if the program names `stdout`, and the message of a `raise` unless the error surely ends the agent.
- An enum's members and a dataclass's fields and options are compared between releases too.

[DB3](DB3-differences-that-are-not-compared.md) added a logger's handlers and filters, and a registration between two classes of the library.

**Test.** `hidden_uses:getter-of-a-top-level` in `tests/cases/`. `constants.rs` in the migration tests has one for each, but for a class's `__dict__` and the changes between releases.

**Cost.** More corrections need `--keep-values`. If a release changes how it keeps a dataclass's fields, so will those of older agents that have one.
