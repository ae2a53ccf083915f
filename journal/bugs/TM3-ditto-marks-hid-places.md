# TM3. Ditto marks hid places in a file with short rows

**How it showed.** `cluster init` exited 0 with 3 of 5 places.

**Found by** an independent tester (a model).

**Cause.** A hidden line counted as a row only if it was as wide as the header, but a places file may leave out a row's last cells.

**Fix.** Between ditto marks a line need only name a place. Between other quotes it must be as wide as the row that hides it. Two ditto marks in one short row, which moved its later cells, are refused too.

**Test.** `a_file_of_places_may_have_addresses_but_hides_no_place` in `crates/cli/tests/cluster/csv_cells.rs`.

**Cost.** None.
