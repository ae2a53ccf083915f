# DA4. A short float or a NaN still rounds a long float

**How it showed.** `set total = total + $1 - $2 where $2 >= 0` committed 12345678901234.56 as 12345678901234.6 in a `numeric`. Without the `where` it keeps its digits.
A NaN in another row of a `values` list rounds it too, and so does a list of short floats in `$1 || $2` or a `union`. The manual says that such a float "keeps them all". Release 0.4 rounds these too, so this is what is left of [CF3](CF3-a-float-is-still-rounded.md).

**Found by** an independent tester (a model).

**Cause.** One `float8` makes floats of its whole expression. In `crates/outside/src/postgres/floats.rs`, a short float goes along by the type of its first use, which the guard makes an integer, and only long ones have their uses set apart. `exact_type` has no type for a NaN, an infinity or a list of short floats.

**Test.** `changed_floats:rounded-by-a-guarded-fee` and `rounded-by-a-nan` in `tests/cases/`. The controls have no guard, and 2.5 for the NaN.

**Open.** The rule that made short floats go along stored wrong values, and is undone ([decision 1171](../decisions/1171-each-use-of-a-long-float.md)). So these statements now round without the guard or the NaN too, as in release 0.4. The former controls, `guarded-fee-control` and `nan-control`, are therefore kept as the cases `rounded-by-a-fee` and `rounded-by-a-short-one`. The new controls cast each float to `numeric`.

No rule can fix the sums without breaking products that release 0.4 has right ([decision 1220](../decisions/1220-a-float-is-a-float8.md)).
