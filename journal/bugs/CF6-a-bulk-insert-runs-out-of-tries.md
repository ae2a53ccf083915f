# CF6. A bulk insert runs out of tries

One insert with 200 rows of `to_jsonb($n)`, each a list of dicts, raises `TypeError` at the 128th list. It neither joins nor indexes, and release 0.4 stores it.

In an insert of 3,000 rows of `($1, jsonb_build_object('w', $2))`, 31 rows kept 12345678901234.56 in their `numeric` column. The other 2,969 committed 12345678901234.6, with no error. Release 0.4 rounds them all.

**Found by** an independent tester (a model).

**Cause.** `outside/src/postgres/inference.rs` parses a statement at most `TRIES_MAX` times. One parameter that goes to a function of any type makes it ask about each in turn. When the tries are used up, `find_json` refuses the list, and `find_numerics` leaves the rest as `float8`.

**Test.** `bulk_parameters:many-lists` and `many-floats` in `tests/cases/`. Their controls have ten rows.

**Fix.** Parameters are asked about in groups. A group is divided only if it disagrees, first by the word before each parameter, which keeps a column together. Lists that outlast the tries raise `TypeError`. The tests of CF2 and CF3 have 300 and 200 rows.

**Cost.** The largest groups of floats are asked about first. Floats that outlast the tries stay `float8`, as in release 0.4, which is listed with [CF3](CF3-a-float-is-still-rounded.md).
