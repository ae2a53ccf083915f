# CB9. An empty folder of a package does not exist for its agent

A package beside the main file had a folder `overrides` with nothing in it. CPython lists it as `[]`. In an agent, `os.listdir` raised `FileNotFoundError`, which a program can catch. `is_dir()` was false, and `iterdir()` of the package left it out. None was `Unsupported`.

**Found by** an independent tester (a model).

**Cause.** `data_files` in `compiler/src/generated.rs` records only files, and the names of what it leaves out on purpose. A folder is known only by the files below it.

**Fix.** The name of an empty folder ships, from the command and from the Python client. That costs nothing. `an_empty_folder_of_a_package_exists` in `compiler/tests/packages.rs` tests it.

**Test.** `package_folders:empty-folder` in `tests/cases/`. Its control has one file in the folder.
