# TM14. Rows above a second header passed for a title

**How it showed.** If a CSV's header had a fault in its quotes and a later line was a good header, the rows between were skipped, with exit 0. A review found the same for a sorted file, and for a first header with fewer columns.

**Found by** an independent tester (a model).

**Cause.** Everything above the best header was a title.

**Fix.** A title is refused if it has a header with lines below it, or a row that no empty line parts from the header. The header is checked for stray quotes as a row is.

**Test.** `no_row_passes_for_a_title_or_for_part_of_the_header` in `crates/cli/tests/cluster/csv_cells.rs`.

**Cost.** A title that looks like a row needs an empty line below it.
