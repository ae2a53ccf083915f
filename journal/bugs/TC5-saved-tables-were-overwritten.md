# TC4 and TC5. `place retire --drop-tables` overwrote the only copy of dropped rows.

**How it showed.** A second cluster that saved to the same folder left 1 row of 101. A suspended command put its older dump over the last one.

**Found by** an independent tester (a model).

**Cause.** The file was renamed over whatever had its name.

**Fix.** An earlier file moves to a folder of its own. If a file appears during a dump, the table is dumped again, which fails once the place has retired.

**Test.** Two tests in `crates/cli/tests/cluster/saved_tables.rs`.

**Cost.** A table that is saved twice takes twice the space.
