# C8f. A module in a directory that a package had added to its `__path__` passed for missing

**How it showed.** A package did `__path__.append(...)`, and the program fell back on a default after `ImportError`. CPython found the module. Under both clients the launch was `done` with the default.

Who found it was not recorded.

**Cause.** The build looks only in a package's own directory.

**Fix.** If a module is not there, and the package's `__path__` has any entry but its own directory, the import stops with `Unsupported`. So it does if the build finds a module of that name in a directory that comes before the package's own.

**Test.** The lines with `pkg.__path__` in `crates/compiler/tests/build.rs`.

**Cost.** Such a package can no longer catch `ImportError` for a module of its own that is really missing.
