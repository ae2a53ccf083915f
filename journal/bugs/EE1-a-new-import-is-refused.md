# EE1. `retry --code` refuses a correction for a new import

The reference counts a new import as an edit only if it takes a name that the old code uses. Release 0.4 takes each of these corrections, which otherwise edit only code that has not run:

| the correction | what the refusal says has changed |
|---|---|
| adds `import logging` | the state of `logging` |
| adds `import email.utils` to a program that imports `random` | the state of `functools` |
| adds `import pathlib`, `urllib.parse`, `ipaddress` or `zipfile` to a program with seven common imports | the same |
| is in a file of another name, and the program sets the level of `getLogger(__name__).getChild("audit")` | the state of `logging` |

A build that also counted the entries that only one version has in the library's tables refused `random`, `statistics`, `zoneinfo` and ten more, mostly for the state of `os`. The case `random` guards against that.

**Found by** an independent tester (a model).

**Cause.** From reading `machine/src/image/migrate/library_state.rs`. Since the fix of [DB3](DB3-differences-that-are-not-compared.md), the levels of loggers are compared even if the old program has no `logging`, and the root logger has a level.
`name_of` allows for the main file's name, but not for a name below it. The refusal for `functools` is older than that fix, and is not traced.

**Test.** `tests/cases/run EE1`.
