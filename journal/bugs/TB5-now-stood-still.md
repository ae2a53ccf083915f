# TB5. `'now'` in SQL was an earlier agent's time

**How it showed.** Eight launches inserted `'now'`, and seven stored the first one's time.

An independent tester (a model) found it.

**The cause.** The server reads a literal when it parses a statement, and connections kept their statements.

**The fix.** That of [CN2](CN2-values-cut-to-an-old-type.md).

**The tests.** The end of `a_parameter_has_the_type_that_its_column_has_now`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** Nothing more.
