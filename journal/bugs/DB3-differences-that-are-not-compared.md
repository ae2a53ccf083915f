# DB3. `retry --code` sees no difference in a logger's level, or in an alias.

The reference says that every difference between the two programs is an edit. With no flag these were taken, and the agent booked 1250 where both programs book 12.50:

| the change | how it was read | cause, from reading the code |
|---|---|---|
| a logger's level | through the buffer of an unchanged handler | Levels are compared only if the program names one of `READERS_OF_LEVELS` (`machine/src/image/migrate/library_state.rs`). |
| `B = A` becomes `B = list(A)` | `B is A` | `Differences` compares what two lists hold, and here not which names share one. |
| `logging.addLevelName` | `getLevelName` | `logging` is among the `BOOKKEEPERS`. |
| `random.seed` | `getstate`, with no draw | Not traced. |

An agent that had changed the shared object, or had drawn a number, was refused.

**Found by** an independent tester (a model).

Release 0.4 takes all four too, as did the code before the fix of [CE5](CE5-uses-that-the-check-does-not-count.md).

**Fix.** `READERS_OF_LEVELS` and the exemption of loggers are deleted: the tables of `logging`, and each logger with its handlers and filters, are compared whole.
An object that has become two, or two that have become one, differ whatever they hold (`shared_otherwise`).
The seed was missed because the walk of the library's state compared only the parts of an object, and a `bytearray` has none. It now compares what such an object holds itself.

**Cost.** A changed setting of `logging` needs `--keep-values` even if the program never reads its log.

**Entries that only one version has** in a table of the library, such as a dialect of `csv`, were still no difference. Now they are one, if both versions import the same modules of the library. We first tried to tell which entries an import had brought, but the stand-ins that `os` caches then refused harmless imports.
So are a logger that only one version has set up, and a registration between two classes of the library. `a_correction_may_import_the_library` shows that a new import stays free.

**More differences that were not compared.** We ran the property test on 1,700 more seeds with 30 more ways, and tried 100 programs that each hide one difference. These were taken, and gave a mixture:

| the change | the fix |
|---|---|
| a default or a cell, read by `__defaults__` or `__closure__` | They are members of the function. |
| the order of a set, or of the attributes of an instance or a class | Orders are compared. |
| an assigned `__name__` | It is compared. |
| the object of a weak reference | A value that leads to an object is compared part by part. |
| an attribute of a class or a module of `logging`, `enum`, `re` or `typing`; `sys.argv`; `gc.disable()` | Of those modules, only the entries that one version adds to a table are still left out. |
| a constant that a package finds through `f_globals` or `import_module` | If a launch can run such code, every changed constant counts as many uses. |

**Left.** A function that a package finds in that way, and calls twice, counts no use. Counting it would refuse every correction of nearly any program with a package, and teach everyone to give `--keep-values`.
Nor do those entries count, since most are caches, nor `linecache`, which holds the source itself.

**A second reader** (a model that did not write the first fix) checked its change to `a_registration_or_a_loggers_level_counts_for_each_use`. It is as strict as before. The programs are the same, and each must still be refused by the rule, and give `false` with `--keep-values`.
Only the text that the logger's refusal must contain has changed, from "the state of `" to a longer one that names the line. A refusal names a line that reads the value if it knows one, and since loggers are compared whole, it does.

**Test.** `unnamed_uses:level-that-a-handler-sees` and `alias-becomes-a-copy` in `tests/cases/`. `migration/unnamed.rs` in the conformance suite has more forms.
