# Y25b. A failed import kept its globals, and a `coding` line was ignored

**How it showed.** A module that was imported again after its import had failed still had the globals of the first try. In a file that declares Latin-1, the two bytes of a UTF-8 `é` were one character, where CPython reads two.

Who found it was not recorded.

**The cause.** A module has one set of slots for its globals, and every file was read as UTF-8.

**The fix.** The globals are deleted before the next try. Latin-1 is decoded as such. A file that declares any other encoding is refused, unless its code is all ASCII.

**The tests.** `a_module_whose_import_failed_starts_again_without_its_globals` and `a_coding_line_is_followed_or_refused` in `crates/compiler/tests/build.rs`.

**What it cost.** A function that survives from the first try sees the globals of the second.
