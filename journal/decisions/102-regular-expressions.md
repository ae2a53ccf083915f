# Why `re` has a matcher of our own

The plan was to use `rustpython-sre_engine`, because we prefer a library to our own code. We judged version 0.6.0 by its interface and dependencies, and did not build it in. We saw no way for it to keep three of the machine's invariants:

| invariant | the engine |
|---|---|
| Work is charged before it is done. | It has no hook for that. Its trait for reading characters could count them, but could not stop a match, and `(?:\|){4000000000}` reads none. |
| No input can cause a panic. | It has `unsafe` cursors, and operations that can panic. An uploaded module can call any native with any bytes, so we would also have needed a verifier for patterns. |
| Unicode is version 14, as in CPython 3.11. | It brings its own tables. |

Our matcher runs the same code, which CPython's own `re._compiler` writes, so parsing, error messages and optimisation are still not ours. It is about 550 lines with no `unsafe`. A word that is missing from the code reads as
`FAILURE`, so there is nothing to verify. Its choices are on an explicit stack that counts against the memory budget, and two of its steps cost a unit of fuel.

It differs from CPython's in how it restores groups when it backtracks. CPython saves and restores marks at chosen instructions. Ours logs every change to a mark on the stack of choices, and undoes it. That is simpler, and CPython's
tests cannot tell the two apart.

The native finds one match, and `sub`, `findall` and `split` are loops in Python. So an agent can hop from inside the callback of `sub` with no special code. One match cannot be paused: a pattern that
backtracks for ever ends the step with `BudgetExceeded`.

## What went wrong

The first version used the set of first characters, which the compiler puts at the start of a pattern, for `match` as well as `search`. `test_scoped_flags` failed, because CPython's compiler gets that set wrong for
`(?a:\W)`, and its matcher only ever reads it when searching.
