# CB2. A number's digits are rounded to 15 on their way into a `numeric` column

**This is open.** A float that was read from JSON is promised to keep its digits when it is stored. The argument `12345678901234.56` was committed to a `numeric(20, 2)` column as `12345678901234.60`. A client's `Decimal` argument arrives as such a float too.

**Found by** an independent tester (a model).

**Cause.** `_dump` in `machine/src/agent/sql.py` sends the kept digits, but declares them `float8`. The server's cast from that to `numeric` keeps 15 digits.

**Test.** `sql_values:digits-into-numeric` in `tests/cases/`. Its control stores the same argument in a `jsonb` column.
