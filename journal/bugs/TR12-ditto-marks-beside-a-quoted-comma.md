# TR12. Ditto marks beside a quoted comma lost a row

**How it showed.** A load exited 0 without the key `c`, and `b` had its data.

**Found by** an independent tester (a model).

**Cause.** The check split a line at quoted commas too, and then looked for the place in the wrong column.

**Fix.** Only the cells whose quotes are suspect are split.

**Test.** `other_quoted_cells_do_not_confuse_the_search_for_hidden_rows` and `a_file_of_places_may_have_addresses_but_hides_no_place` in `crates/cli/tests/cluster/csv_cells.rs`.

**Cost.** None.
