# CB4. An editable package, or one with an `.egg-info`, counts as not installed

A project with no `src` was installed by `pip install -e .`. A program with `from house_rules import VAT` inside a `try` for `ImportError` ended as `done` with its fallback, 0, where the client's own interpreter gives 19. `waypoint run` with `VIRTUAL_ENV` does the same. An installed module that does not ship is promised to be `Unsupported`.

A distribution with an `.egg-info` folder likewise has no `metadata.version`, and `entry_points` silently leaves its plugins out. Modules in a zip file on `PYTHONPATH` count as missing too.

**Found by** an independent tester (a model).

**Cause.** `_installed` in `python/waypoint/client/program.py` and `installed_in` in `cli/src/program.rs` take each line of a `.pth` file for a path. For such a project, setuptools writes a line that installs a finder. `version_of` and `entry_points` in `compiler/src/sources.rs` look only at `.dist-info`.

**Fix.** The compiler reads `.egg-info` too. A module that an editable distribution provides by a finder is `Unsupported` (`distributions.rs`), which `what_an_installer_leaves_is_not_overlooked` in `compiler/tests/packages.rs` tests. That costs a listing for each module that is absent.

**Zip files** (CB4z) are now searched as directories are, by the compiler (`archive.rs`, with the crate `zip`) and by the Python client (`trees.py`). Refusing them would have needed the same listing.
A module that has only a `.pyc` file counted as missing too, and is now `Unsupported`. The tests are `a_zip_file_is_searched_as_a_directory_is`, `a_module_with_no_source_does_not_count_as_absent`, one in `python/tests/test_packages.py`, and the case `client_programs:zipped-package`.

**Test.** `client_programs:editable-package` `client_programs:egg-info-plugin` in `tests/cases/`. The controls have a plain path in the `.pth` file, and a `.dist-info`.
