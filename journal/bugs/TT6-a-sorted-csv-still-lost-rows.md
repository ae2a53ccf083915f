# TT6. A sorted CSV file still lost rows

**How it showed.** A load or `cluster up` exited 0 with 1 of 3 rows, if those above the header had a quoted comma or an empty line in a cell, or were places with no capacity or host.

**Found by** an independent tester (a model).

**Cause.** The fix of [TM14](TM14-rows-passed-for-a-title.md) split the title's raw lines, and took a bare name for a title.

**Fix.** The title is read as CSV. In a places file its line is also a row if it fills every column, or if it sorts before the header and all the places sort after it.

**Test.** `no_row_passes_for_a_title_or_for_part_of_the_header` and `a_file_of_places_may_have_addresses_but_hides_no_place` in `crates/cli/tests/cluster/csv_cells.rs`.

**Cost.** More titles need an empty line below them.
