# CK3. Dropping or creating any table failed a retirement's save, or began it again.

**How it showed.** Beside a client that reloaded another table, `place retire --drop-tables` exited 2 with "there is no table". It also saved every table several times, and in one run had not returned after 90 s. No row was lost.

**Found by** the promise check, with its new load of drops.

**Cause.** The command dumped the tables of a list that it had been given earlier. The revision that says whether a save is current was the tables' version, which a creation or a drop raises too.

**Fix.** The command skips a table that has gone. The revision follows only changes to rows, since neither an empty new table nor a dropped one has any to save.

**Test.** `tables_that_are_dropped_or_created_meanwhile_neither_fail_a_save_nor_repeat_it` in `cluster/saved_tables.rs`.

**Cost.** The folder may have a file for a table that was dropped during the save, and none for an empty one that was created then.
