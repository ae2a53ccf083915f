# CF3. A long float is still rounded on its way to a `numeric`

`update orders set total = $1::numeric where $1 > 0` commits 12345678901234.56 as 12345678901234.60. The reference says that a float "keeps them all where the statement asks for a `numeric`". Release 0.4 rounds it too, so this is what is left of [CB2](CB2-digits-rounded-into-numeric.md).

These round it as well: `values ($1, $1)` into a `numeric` and a `float8`, `coalesce($1, 0)`, `from (values ($1)) as v`, `select * from unnest($1)`, and a second use in `jsonb_build_object` or beside `||`.

**Found by** an independent tester (a model).

**Cause.** `find_numerics` in `outside/src/postgres/inference.rs` goes by the type that the server infers for an open parameter. That comes from its first use, here the `integer` of `$1 > 0`. It is `text` in a `values` list, and there is none if two uses disagree. The parameter then stays a `float8`, whose cast keeps 15 digits.

**Test.** `shared_parameters:float-with-a-guard` and `float-in-values` in `tests/cases/`. The control has no `where`.

**Fixed in part.** Each use of a long float is asked about by itself, so a guard or a second use no longer rounds it ([decision 1171](../decisions/1171-each-use-of-a-long-float.md)). `a_float_keeps_its_digits_in_each_use_that_asks_for_a_numeric` and `a_long_float_changes_no_arithmetic_of_floats` are the tests.

**Cost.** Three round trips for most statements that store a long float in a `numeric`.

**Open.** It is still rounded where the server infers no `numeric`: in a `values` subquery, `unnest` or `coalesce($1, 0)`. `float-in-values` is expected to fail. A fix for those caused DA1 to DA3, which were worse, and is undone.

[Decision 1220](../decisions/1220-a-float-is-a-float8.md) has the rule that now holds, and a further attempt.
