# Y22b. A computed import gave the standard module that one of the program's files hides

**How it showed.** Beside a `colorsys.py` of the program's own, `importlib.import_module("colorsys")` gave the standard module. CPython gives the file.

Who found it was not recorded.

**The cause.** Only the compiler refused such a name, and it sees only `import` statements.

**The fix.** `__import__`, which `import_module` calls, asks the build whether a file hides the module, and is `Unsupported` if one does. A program that computes imports ships the answers,
so an agent stops too. The modules that are built into CPython, such as `time`, cannot be hidden and are still imported.
Giving the file instead would be wrong in another way, because CPython's own modules would then get it too.

**The test.** `a_computed_import_of_a_standard_module_that_a_file_hides_is_unsupported` in `crates/compiler/tests/build.rs`.

**What it cost.** Nothing.
