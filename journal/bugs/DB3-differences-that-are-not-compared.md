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

**Cost.** A changed setting of `logging` needs `--keep-values` even if the program never reads its log. An entry that only one version has in another module's table is still no difference, since imports add those.

**Test.** `unnamed_uses:level-that-a-handler-sees` and `alias-becomes-a-copy` in `tests/cases/`. `migration/unnamed.rs` in the conformance suite has more forms.
