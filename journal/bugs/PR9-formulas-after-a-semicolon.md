# PR9. Dumped text could become a formula

**How it showed.** A spreadsheet that split at semicolons computed the middle of `ok;=6*7;x`.

An independent tester (a model) found it.

**The cause.** The writer quoted only for commas, and guarded only a cell's start.

**The fix.** It quotes for every separator. A spreadsheet that does not split at commas misses those quotes, so text after a semicolon, a tab or a line end is guarded too.

**The tests.** `crates/cli/tests/cluster/csv_cells.rs`, and `crates/cli/src/spreadsheet/formulas.rs`.

**What it cost.** A list with dashes in a cell shows an apostrophe on each line.
