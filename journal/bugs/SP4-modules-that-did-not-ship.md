# SP4. A table of decimals that a function opened stopped its agent

**How it showed.** `rebind("inventory", decimals=True)` in `main` was `Unsupported`, unless the program imported `decimal`.

An independent tester (a model) found it.

**The cause.** The library imports `decimal` by a call, and the build saw only statements.

**The fix.** `IMPORTED_BY_CALL` in `compiler/src/build.rs` lists such imports. We also read every import inside a function of the standard library, and added those that a program reaches without naming the function.
`io` now always brings `codecs`, since many modules make a text wrapper. `waypoint check` refuses a name that the module `waypoint` lacks.

**The tests.** `each_feature_works_in_a_program_of_its_own`, the diagnostic `misspelt_import`, and the case `decimal-table-in-a-function`.

**What it cost.** Every program that imports `io` ships `codecs`.
