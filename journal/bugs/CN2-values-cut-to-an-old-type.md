# CN2. Values were cut to a column's old type

**How it showed.** After a column went from `int` to `text`, `"01234"` was stored as `1234`.

An independent tester (a model) found it.

**The cause.** A connection kept its prepared statements, and the server keeps the types that it first inferred for their parameters.

**The fix.** Every statement is parsed anew ([decision 530](../decisions/530-clean-sessions-and-fresh-statements.md)).

**The tests.** `a_parameter_has_the_type_that_its_column_has_now`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** One more round trip for each statement, and its planning.
