# UR10. A `Decimal` that a plan yielded arrived as a float

**How it showed.** An invoice was a cent short.

An independent tester (a model) found it.

**The cause.** Lines were encoded as results are, and arguments are read as floats.

**The fix.** Such a line raises `TypeError` in the plan, and the error shows the line. The Python client refuses an argument that no float equals.

**The tests.** `an_imported_plan_runs_and_its_decimal_is_refused_and_every_view_says_so`, in `crates/cli/tests/cluster/schedules/plans.rs`. `test_an_argument_whose_digits_a_float_would_lose_is_refused`, in `python/tests/test_decimals.py`.

**What it cost.** The encoder is a part of the program, so a schedule that release 0.4 has built must be set again. A long `Decimal` can no longer be passed through a launch unread.
