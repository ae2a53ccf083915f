# EE8. A zip file that the program adds to `sys.path` counts as missing

A top level put `vendor.zip`, from beside the main file, into `sys.path`. Importing a module from it raised `ImportError`, and the program's fallback gave 0 where CPython gives 5. With a folder, the import is `Unsupported`.
Release 0.4 does the same. It is what remains of the zipped package ([CB4](CB4-an-editable-package-counts-as-missing.md)) once import paths may be zip files.

**Found by** an independent tester (a model).

**Cause.** Not traced. The check of a path that a program has added seems to look only into directories.

**Test.** `tests/cases/run EE8`.
