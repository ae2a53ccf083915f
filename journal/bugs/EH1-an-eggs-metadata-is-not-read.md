# EH1. An egg's plugins and version count as missing

An egg was given as `--import-path`, and its modules imported. But `entry_points` left out its plugin, so the agent returned 100 where CPython returns 107. `metadata.version` raised `PackageNotFoundError`, and the program's fallback ran.
Release 0.4 does the same with an unpacked egg, and takes no zipped one.

**Found by** an independent tester (a model).

**Cause.** `Sources::distributions` (`compiler/src/distributions.rs`) looks for `*.dist-info` and `*.egg-info`. An egg has `EGG-INFO`, and its name is that of the import path.

**Test.** `tests/cases/run EH1`.
