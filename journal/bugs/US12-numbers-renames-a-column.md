# US12. `--numbers qty` renamed the column `Qty`

**How it showed.** Rows had the field `qty`, where agents looked for `Qty`.

An independent tester (a model) found it.

**The cause.** The field took the option's spelling.

**The fix.** It takes the header's.

**The tests.** `crates/cli/tests/cluster/csv_cells.rs`. A test in `spreadsheets.rs` had expected the renaming, and no longer does.

**What it cost.** A load that relied on the renaming needs its header changed.
