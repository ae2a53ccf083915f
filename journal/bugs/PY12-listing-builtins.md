# PY12. Listing `builtins` gave the machine's private names, and no classes

**How it showed.** A table of exceptions made from `vars(builtins)` was empty, and `"list" in dir(builtins)` was false.

**Found by** an independent tester (a model).

**The cause.** A listing gave the globals of our stand-in for the module.

**The fix.** A module that stands for one of CPython's lists CPython's names. If we do not know those, or a listing reads a public value that we lack, it is `Unsupported`. `import *` goes by the module's own names, as before.

**The test.** `tests/language/builtins/listing_a_module_of_the_library.py`, and `a_module_that_cannot_be_listed_as_in_cpython_is_unsupported` in `compiler/tests/packages.rs`.

**What it cost.** `dir(zlib)` and `vars(errno).items()`, which gave a part of the truth, now stop the agent.
