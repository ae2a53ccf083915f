# DA1. A long float changes what the other floats of its statement store

**How it showed.** `set boxes = $1, size = $2, note = jsonb_build_object('kg', $3)` was given 2.5, 7.0 and a weight. With 0.3 it stored 2 and `'7'`. With `0.1 + 0.2` it stored 3 and `'7.0'`.
A long float in another column of a `values` list does the same, and `round($1)` of 2.5 becomes 3. It takes no fault, and raises nothing. Release 0.4 stores 2 and `'7'` either way, and so did the build before the fix of [CF3](CF3-a-float-is-still-rounded.md).
The manual changes the type only of a float of over 15 digits. [Decision 1171](../decisions/1171-each-use-of-a-long-float.md) accepted this cost, but no page for users had it.

**Found by** an independent tester (a model).

**Cause.** `floats_to_make_exact`, in `crates/outside/src/postgres/floats.rs`. If the server refuses the open types, every float that is no operand becomes a `numeric`. Otherwise a short float goes along if it is inferred to have a long one's type, and all columns of a `values` list are `text`.

**Test.** `changed_floats:short-beside-a-note` and `short-in-another-column` in `tests/cases/`. Their controls have 0.3.

**Fix.** The fix that caused it is undone ([decision 1171](../decisions/1171-each-use-of-a-long-float.md)). A short float never changes its type. It costs [CF3](CF3-a-float-is-still-rounded.md) and DA4, which are open.
