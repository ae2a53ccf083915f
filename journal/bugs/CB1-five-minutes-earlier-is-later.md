# CB1. A negative `timedelta` is an hour off after the clocks change

In a database whose time zone is `Europe/Berlin`, `opens + $1` with `timedelta(minutes=-5)` turned 10:00 UTC on 31 March 2024 into 10:55, and that was committed. Every negative duration that is no whole number of days is affected, for the 24 hours after each change of the clocks.

**Found by** an independent tester (a model).

**Cause.** `_dump` in `machine/src/agent/sql.py` writes Python's normal form, here `-1 days +86100 seconds`. To the server a day is a calendar day, which may have 23 or 25 hours. The days and the seconds of a negative duration should have one sign. `is_timedelta` in `postgres/values.rs` must then agree, so that what is read still goes back unchanged.

**Test.** `sql_values:negative-timedelta` in `tests/cases/`. Its control has a database in UTC. `a_float_keeps_its_digits_and_a_negative_timedelta_its_length`, in `crates/cli/tests/cluster/sessions.rs`, shows it too.

**Fix.** Its days and its rest now have one sign. An interval that was read with both signs keeps its text, so it still goes back unchanged.

**Cost.** Programs that were launched earlier keep their library.
