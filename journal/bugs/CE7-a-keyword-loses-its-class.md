# CE7. A keyword loses its class.

`label(**{Column.UNITS: 3})` gave its function the plain string `"units"`, where CPython gives the enum's member. `dict(row, **changes)` does the same. So the key prints otherwise, and has no `name`.

**Found by** an independent tester (a model).

**Cause.** A call makes each keyword plain (`machine/src/interpreter/call.rs`), also one that goes into `**kwargs`. Release 0.4 does so too.

**Test.** `text_subclasses:member-as-a-keyword` in `tests/cases/`. It is open.
