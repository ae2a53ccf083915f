# DA2. A long float's product with an integer is no longer that of floats

**How it showed.** With `1 / 3`, `floor(3 * $1)` stored 1. But `floor(3 * ($1))`, `floor(3 * coalesce($1, 0))` and `floor(3 * share) from unnest($1) as share` stored 0, and `where share * 3 >= 1` lost its row.
`2.0 ** 60` reached a `bigint` as 1152921504606847000, and not as 1152921504606846976. A `-0.0` in such a list lost its sign. None of these statements has a `numeric`.
The manual says that a float stays one if the statement "computes it with something other than a `numeric`". Release 0.4 is right, and so was the build before the fix of [CF3](CF3-a-float-is-still-rounded.md).

**Found by** an independent tester (a model).

**Cause.** `Mentions::is_operand`, in `crates/outside/src/postgres/mentions.rs`, looks only at the characters beside the parameter. Every other use becomes a `numeric`, which has the float's shortest digits and not its value.

**Test.** `changed_floats:product-in-parentheses`, `product-with-a-default`, `product-of-a-list` and `whole-number` in `tests/cases/`. The control is `3 * $1`.

**Fix.** The fix that caused it is undone ([decision 1171](../decisions/1171-each-use-of-a-long-float.md)). A use is a `numeric` only if the server infers one for it, and the statement's text is no longer searched for operators. It costs part of [CF3](CF3-a-float-is-still-rounded.md).
