# PY5. `retry --code` took a changed constant that two defaults, a closure or a package read

**How it showed.** An agent stored 12 times `SCALE`, took a new `SCALE`, and read back 1.2.

**Found by** an independent tester (a model).

**The cause.** The check searched for the readers of a changed value, and looked only at loads of globals and attributes in the program's own functions.

**The fix.** It compares all that the two builds leave, and a changed value counts as used many times unless its uses can be counted. See [decision 1030](../decisions/1030-every-difference-is-an-edit.md).

**The test.** `a_constant_counts_however_it_reaches_a_writer_and_its_reader` in `conformance/tests/migration/constants.rs`, and `mixtures.rs`.

**What it cost.** More corrections need `--keep-values`.
