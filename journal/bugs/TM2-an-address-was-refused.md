# TM2. A places file with an address of two lines was refused

**How it showed.** `cluster init` exited 2, and said that a quote hid the row `Dock Road, Hunslet, Leeds`.

**Found by** an independent tester (a model).

**Cause.** Any line with enough commas passed for a row, because nearly any text is a name.

**Fix.** The line must also give a valid place, and have no comma with a space and a word after it.

**Test.** `a_file_of_places_may_have_addresses_but_hides_no_place` in `crates/cli/tests/cluster/csv_cells.rs`.

**Cost.** None.
