# EE8. A zip file that the program adds to `sys.path` counts as missing

A top level put `vendor.zip`, from beside the main file, into `sys.path`. Importing a module from it raised `ImportError`, and the program's fallback gave 0 where CPython gives 5. With a folder, the import is `Unsupported`.
Release 0.4 does the same. It is what remains of the zipped package ([CB4](CB4-an-editable-package-counts-as-missing.md)) once import paths may be zip files.

**Found by** an independent tester (a model).

**Cause.** `is_also_in` in `compiler/src/sources.rs`, and its twin in the Python client, looked only into directories.

**Fix.** Both look into zip files too, so the import is `Unsupported`, as from a folder, unless that file is an import path anyway. The Python client's also overlooked a `.pyc`.
An agent took a path with no dot for missing unless it was a directory, and now first looks at what the build has found there.

**Test.** `a_zip_file_that_the_program_adds_does_not_count_as_missing` in `compiler/tests/packages.rs`, `launched/a_function_adds_a_zip_file`, and `test_a_module_in_a_zip_file_added_to_the_path_is_not_missed`. On real nodes, `tests/cases/run EE8`.

**Cost.** A program that has a module beside it, and also in a zip file that it adds, is now refused.

**Left.** A Python client of release 0.4 still says that the zip file lacks the module, and a client that sends no `searches` is not asked. An agent that computes the name of a zip file, with no dot in it, still finds nothing there.
