# PR8. A CSV dump that was loaded again wrapped plain rows

**How it showed.** `40` became `{"value": 40}`.

An independent tester (a model) found it.

**The cause.** The column `value` could be either a whole row or a field.

**The fix.** Whole rows have the column `_value`, which loads as it was dumped.

**The tests.** The seeded round trip in `crates/cli/tests/cluster/csv_cells.rs`.

**What it cost.** The dump's header has changed for such rows.
