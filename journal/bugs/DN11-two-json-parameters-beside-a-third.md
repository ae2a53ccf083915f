# DN11. Two JSON parameters were refused beside a third

**How it showed.** `values ($1, $2, $3 * $4)` failed with 42804 if the first two were lists of numbers for `jsonb` columns.

An independent tester (a model) found it.

**The cause.** The driver left open the types of all candidates, or of exactly one.

**The fix.** It opens them one refusal at a time, beginning with those nearest to the error's position.

**The tests.** `check_several_parameters`, in `crates/cli/tests/cluster/programs/json_parameters.py`.

**What it cost.** A round trip for each such parameter. After 256 the server's error stands.
