# CB2. A number's digits are rounded to 15 on their way into a `numeric` column

A float that was read from JSON is promised to keep its digits when it is stored. The argument `12345678901234.56` was committed to a `numeric(20, 2)` column as `12345678901234.60`. A client's `Decimal` argument arrives as such a float too.

**Found by** an independent tester (a model).

**Cause.** `_dump` in `machine/src/agent/sql.py` sends the kept digits, but declares them `float8`. The server's cast from that to `numeric` keeps 15 digits.

**Test.** `sql_values:digits-into-numeric` in `tests/cases/`. Its control stores the same argument in a `jsonb` column. `a_float_keeps_its_digits_and_a_negative_timedelta_its_length`, in `crates/cli/tests/cluster/sessions.rs`, shows it too.

**Fix.** A float of over 15 digits goes as a `numeric` where the server infers that, unless a column of the result would change ([decision 1042](../decisions/1042-parameters-across-releases.md)).

**Cost.** One to three round trips for a statement with such a float. `0.1 + 0.2` is now stored as 0.30000000000000004 in a `numeric` with no scale. An older node still rounds, and so do programs that were launched earlier.
