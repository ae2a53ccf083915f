# PY6. `retry --code` took a swapped import or a changed data file for no edit

**How it showed.** `from money_v1 import pack, unpack` became `money_v2`, or a package's JSON file changed, between a writer and its reader.

**Found by** an independent tester (a model).

**The cause.** Only the sources of modules that both programs have were compared. A function was taken for its namesake in another file, and data was not compared.

**The fix.** A function from another module differs as a whole, and so does a data file. Each counts as used many times. See [decision 1030](../decisions/1030-every-difference-is-an-edit.md).

**The test.** `an_import_or_a_setting_of_the_library_counts_for_each_use` and `a_constant_counts_however_it_reaches_a_writer_and_its_reader` in `conformance/tests/migration/constants.rs`.

**What it cost.** Such a correction needs `--keep-values` once the agent may have used the function, or read any file.
