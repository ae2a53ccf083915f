# CF9. A long float beside a `numeric` is computed and compared as a decimal

**How it showed.** With `1 / 3`, `floor(3.0 * $1)` gave 0, and `where n = $1` did not match a `numeric` third. Release 0.4 gives 1, and matches.

**Found by** an independent tester (a model).

**Cause.** A use of a float became a `numeric` wherever the server inferred one for it, which it also does for the operand of a `numeric`.

**Fix.** Only a use that is stored or cast as a `numeric` becomes one ([decision 1220](../decisions/1220-a-float-is-a-float8.md)).

**Test.** `whatever_computes_with_a_long_float_or_compares_it_sees_a_float`, in `crates/cli/tests/cluster/sessions.rs`, compares 17 forms with their results for a float that the driver cannot see. `changed_floats:product-with-a-numeric` is the case.

**Cost.** `total + $1` is float arithmetic again, whose result the server rounds to 15 digits. Two tests and the control `fee-control` expected decimal arithmetic there, and now write `$1::numeric`.
