# PY8. A `ChainMap` over `os.environ` silently gave the default

**How it showed.** `ChainMap(os.environ, DEFAULTS)` in the program's own file read an empty environment, and was not refused.

**Found by** an independent tester (a model).

**The cause.** Any frame with a `__package__` was taken for an installed package's, also one of `collections`.

**The fix.** The standard library's frames are skipped. The first attempt did only that, and broke `import xml.sax`, which looks for a setting of Python's own. So four modules that do so are listed, and a standard package that imports `os` may still ask for the process's id.

**The test.** `the_library_reads_no_environment_for_the_program` in `compiler/tests/packages.rs`.

**What it cost.** Nothing.
