# TR11. A row with a cell of two lines on each side of its place was refused

**How it showed.** `table load --csv` exited 2 for a file from `csv.writer`. So did `cluster init`, for a cell with a list on each of two lines.

**Found by** an independent tester (a model).

**Cause.** The fix of TM1 excused the row's own place only on its last line.

**Fix.** The check follows that cell to whichever line it is on ([entry 522](../decisions/522-strict-csv.md)).

**Test.** `other_quoted_cells_do_not_confuse_the_search_for_hidden_rows` and `a_file_of_places_may_have_addresses_but_hides_no_place` in `crates/cli/tests/cluster/csv_cells.rs`.

**Cost.** None.
