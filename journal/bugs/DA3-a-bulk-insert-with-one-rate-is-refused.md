# DA3. A bulk insert that uses one long float in each row is refused

**How it showed.** An insert had 300 rows of `$n * $1` for a `float8` column, where `$1` was the exchange rate `1 / 1.0834`. It raised `TypeError`: "the statement has too many floats to tell which would be rounded". So did 100 rows of `$n, $n * 1.8 + 32`.
With a rate of 0.923 it is stored, so the failure depends on the day's data. Release 0.4 stores it, and so did the build before the fix of [CF6](CF6-a-bulk-insert-runs-out-of-tries.md). The manual has no such limit.

**Found by** an independent tester (a model).

**Cause.** `set_uses_apart`, in `crates/outside/src/postgres/floats.rs`, asks one or two questions for each use of a long float that is used twice and is an operand. There are 256 tries.

**Test.** `changed_floats:one-rate-for-many-rows` in `tests/cases/`. Its control has the short rate.

**Fix.** All the uses are asked about in one question, and no statement is refused for its floats ([decision 1171](../decisions/1171-each-use-of-a-long-float.md)). If the tries run out, the rest stay `float8`, as in release 0.4.
