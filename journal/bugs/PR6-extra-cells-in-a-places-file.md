# PR6. A file of places dropped extra cells

**How it showed.** `Leeds,20,000` gave a capacity of 20. A column `capcity` was ignored, and a row `Total` became a place.

An independent tester (a model) found it.

**The cause.** Only `table load` looked for cells beyond the header, and any row with `name` could be the header.

**The fix.** The shared reader refuses such cells, and takes the row with the most known columns for the header. A near miss of a column's name, and a row of sums, are refused.

**The tests.** `crates/cli/tests/cluster/csv_cells.rs`.

**What it cost.** A place that is really called `Total` needs a region, a host or `place add`.
