# EE6. A top-level dict loses the classes of its keys if it is a `__dict__` too

A top level had `row.__dict__ = RATES`, or `RATES = vars(row)`, and the keys were members of an enum. In the agent they were plain strings, also in a finalized cluster: `key is Field.RATE` was false, and `key.name` raised `AttributeError`.
Before `upgrade finalize`, so were the keys of a plain `vars(row)`. Release 0.4 agrees with CPython. It came with the second fix of [CE7](CE7-a-keyword-loses-its-class.md), and the cases hold without that.

**Found by** an independent tester (a model).

**Cause.** The build makes the keys of every `__dict__` plain, for nodes of 0.4 (`make_attribute_names_plain` in `machine/src/interpreter/text_names.rs`). They get their classes back only when the agent asks an object for its `__dict__`, and this program already holds it.

**Test.** `tests/cases/run EE6`.
