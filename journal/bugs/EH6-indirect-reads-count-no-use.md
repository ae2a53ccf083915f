# EH6. `retry --code` takes changes that are read indirectly

With no flag each of these was taken, and the agent booked 1250 where both programs book 12.50. Release 0.4 takes them too.

| the change | how it was read |
|---|---|
| a constant | by compiled text, through another name for `eval` |
| the module that a top level puts into `sys.modules` | by an `import` in a function |
| a constant | in a `print` whose format raises an error that the program catches |

So were a constant that `print` hands to a property, to a `__str__` that is a lambda, or as a width to `__format__`, and the `doc` of a `property`.

**Found by** an independent tester (a model).

**Cause.** From reading `machine/src/image/migrate/`: `uses.rs` knows `eval` only by its name, and `only_shown` admits `Format` and `GetAttr`, which can raise or run code. `entries` in `library_state.rs` leaves out every entry that is a module.

**Test.** `tests/cases/run EH6`.
