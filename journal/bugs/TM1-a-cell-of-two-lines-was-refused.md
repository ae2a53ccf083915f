# TM1. A cell of two lines before the place's column was refused

**How it showed.** `table load --csv` exited 2 for a file from `csv.writer`, and said that a quote hid a row.

**Found by** an independent tester (a model).

**Cause.** The check for stray quotes found the row's own place on its last line.

**Fix.** That place counts as another row's only if the first line is a row too ([entry 522](../decisions/522-strict-csv.md)).

**Test.** `a_cell_of_several_lines_loads_from_any_column_but_ditto_marks_do_not` in `crates/cli/tests/cluster/csv_cells.rs`.

**Cost.** None.
