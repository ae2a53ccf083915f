# CF3. A long float is still rounded on its way to a `numeric`

`update orders set total = $1::numeric where $1 > 0` commits 12345678901234.56 as 12345678901234.60. The reference says that a float "keeps them all where the statement asks for a `numeric`". Release 0.4 rounds it too, so this is what is left of [CB2](CB2-digits-rounded-into-numeric.md).

These round it as well: `values ($1, $1)` into a `numeric` and a `float8`, `coalesce($1, 0)`, `from (values ($1)) as v`, `select * from unnest($1)`, and a second use in `jsonb_build_object` or beside `||`.

**Found by** an independent tester (a model).

**Cause.** `find_numerics` in `outside/src/postgres/inference.rs` goes by the type that the server infers for an open parameter. That comes from its first use, here the `integer` of `$1 > 0`. It is `text` in a `values` list, and there is none if two uses disagree. The parameter then stays a `float8`, whose cast keeps 15 digits.

**Test.** `shared_parameters:float-with-a-guard` and `float-in-values` in `tests/cases/`. The control has no `where`.

**Fix.** The rule is turned round, since `numeric` to `float8` loses nothing. A long float goes as a `numeric`, unless its one use is inferred to be a float, it is only computed with other floats, or a column of the result would change. Short floats of the same inferred type go with it, since one `float8` in a `values` list would round the rest. `a_float_keeps_its_digits_however_it_reaches_a_numeric` is the test.

**Cost.** `quantity * $1` with an integer column is now decimal arithmetic, so a `float8` that stores it may differ in its last digit. As text, a long float has no exponent.

**What is left.** It is still rounded if the same parameter is also returned as a float. So it is if it shares a `values` list with a short float while the server refuses to have that column's floats open, as when one of them also goes to `to_jsonb`.

The fix has been compiled, but not yet run.
