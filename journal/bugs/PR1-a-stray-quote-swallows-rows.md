# PR1. A stray quote swallowed the rest of a CSV file (also US1)

**How it showed.** `table load --csv` kept 3 of 1,000 rows, and exited 0.

An independent tester (a model) found it.

**The cause.** The `csv` crate lets the end of the input close a quote, and accepts text after a closing one.

**The fix.** Both are refused with their line, and so is a pair of quotes that hides a row: see [decision 522](../decisions/522-strict-csv.md).

**The tests.** `crates/cli/tests/cluster/csv_cells.rs`.

**What it cost.** A reader of our own. Its speed was not measured.
