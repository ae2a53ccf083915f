# EE1 and EE2. `retry --code` refused three harmless corrections, and took four that mixed the programs.

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| A fix that adds `import logging` was refused. | The root logger's level was a difference. | Levels count only if the old program has `logging`. |
| So was one in a file of another name, with a child of `getLogger(__name__)`. | Only a logger with the main file's very name was paired. | So are its descendants. |
| So was a new `import email.utils`. | It uses `total_ordering`, which renames functions of `functools`. | Those are not compared. |
| So were new imports of `pathlib`, `random` and a dozen others. | Importing them changes the state of `functools` or `os`. | A correction that imports more of the library may add to its tables. |
| `getLogger('a.x')` became `getLogger('b.x')`, and was taken. | No logger's name was compared. | It is. |
| So were another order of an instance's attributes, and an assigned `__name__`. | They were not compared. | See [DB3](DB3-differences-that-are-not-compared.md). |
| So was a constant that `print` gave to the program's own `__str__`. | Showing a value counted as no use. | It counts, for an object in a program that has such a method. |

**Test.** `migration/unnamed.rs` in the conformance suite. On real nodes, `tests/cases/run EE1 EE2`.

**Cost.** A few more corrections need `--keep-values`.
