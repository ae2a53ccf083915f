# PR7. A space in a CSV header trimmed every cell

**How it showed.** Two quoted keys that differed in their leading spaces became one row.

An independent tester (a model) found it.

**The cause.** One padded name marked the whole file as padded, and cells were trimmed after their quotes were gone.

**The fix.** A file is padded only if all the header's separators are. Nothing inside quotes is trimmed, and a dump quotes outer spaces.

**The tests.** `crates/cli/tests/cluster/csv_cells.rs`.

**What it cost.** A file whose header is only partly padded keeps its spaces.
