# PY9. An installed module shipped the files of an unrelated package of the program's

**How it showed.** `import slugify` beside a package called `data` stored all that package's files on the nodes, a private key among them.

**Found by** an independent tester (a model).

**The cause.** If a module imported `pkgutil` or `importlib.resources`, the build took the start of each of its strings and names for a package. `"data.bin"` was enough.

**The fix.** Data ships for the module's own package, for those that it imports, and for those whose names reach the first argument of a function that reads data (`data_readers.rs`).
An installed module's guesses never lead into the program's own directory. Two other ways in are closed too: an `import` in one of its functions, and a path that its top level looks at. The Python client sends only what the build asks for, so the fix is the same there.

**The test.** `an_installed_module_brings_in_none_of_the_programs_own_files` and `data_ships_only_with_a_package_that_is_imported_or_asked_for` in `compiler/tests/packages.rs`.

**What it cost.** A package whose name reaches `files` from another module must now be imported, or reading it is `Unsupported`.
A program that used to ship such files has another fingerprint now, so the repeat of its launch from before the upgrade is a conflict ([BK13](BK13-a-repeat-after-an-upgrade.md)).
