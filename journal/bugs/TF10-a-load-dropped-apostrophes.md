# TF10. A CSV load dropped apostrophes inside cells

**How it showed.** `office;'+44` was stored as `office;+44`. In a file with a tab after each comma, keys kept the tab.

An independent tester (a model) found it, before any release had it.

**The cause.** The fix of PR9 guards text after a semicolon, a tab or a line end with an apostrophe, and a load could not tell that from one that somebody wrote. Only spaces counted as padding.

**The fix.** Inside a cell, the guard is an apostrophe and U+2060, and a load removes only that pair. A tab is padding too, unless it is the separator.

**The tests.** `crates/cli/tests/cluster/csv_cells.rs`, and `crates/cli/src/spreadsheet/formulas.rs`.

**What it cost.** Such cells of a dump have an invisible character. A load still removes the apostrophe before a formula at a cell's start, as earlier dumps need.
