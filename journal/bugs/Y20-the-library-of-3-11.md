# Y20. Standard modules came from other releases of Python

**How it showed.** `UserDict.get` skipped `__missing__`, a class did not inherit a `Protocol`'s `__init__`, `traceback` dropped notes, and `NormalDist.samples` gave other
numbers, among others.

An independent review of the language reported this bug before the round of fixes.

**Cause.** The library came from two releases of a crate that mixes modules of Python 3.6 to 3.14, patched wherever we had noticed a difference. Comparing syntax trees
showed that 108 modules differed from 3.11.7's.

**Fix.** The compiler now bundles 3.11.7's own source, as an archive with its licence. We found no crate that has it. Both dependencies and all the hunks that restored
3.11 are gone. The true `typing` and `traceback` needed four new hunks, for `__bases__`, code objects and groups of exceptions. Every module that could be imported before
still can.

**Test.** `oracle::the_standard_library_is_cpythons` compares the archive with an installed 3.11.7, and `tests/language/standard/as_in_3_11.py` has the examples. Of 3,614
cases in 33 files of CPython's own tests, 3,289 pass with this and the other fixes to the library, against 3,264 before, and none that passed now fails.

**Cost.** The repository holds an archive of 1.1 MB. Additions of later releases that happened to exist are gone.
