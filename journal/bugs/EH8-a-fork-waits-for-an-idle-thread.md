# EH8. A fork waits 30 s for an idle thread of a C library

A thread that a C library had started used the Python client in a callback, and then stayed idle. A second later, `os.fork()` took 29 s. Beside an idle thread of Python's own it returns at once, as it did before a fork waited for ending threads.

**Found by** an independent tester (a model).

**Cause.** Python drops such a thread's state after each callback. So its `_Farewell` (`python/waypoint/client/forks.py`) says that it is ending, and the fork waits for it until `PATIENCE_SECONDS` have passed.

**Test.** `tests/cases/run EH8`.
