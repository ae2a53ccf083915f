# EE5. A block that has committed fails after `upgrade finalize`

A block stored `repr(fields)` of a call that had an enum's member as a keyword. `upgrade finalize` ran before it ended. The row was committed, and the agent failed with "a transaction block has not run as its receipt says".
It came with the second fix of [CE7](CE7-a-keyword-loses-its-class.md), and the case holds without that.

**Found by** an independent tester (a model).

**Cause.** A keyword keeps its class only from format 16, and each step asked the cluster for its format (`expect_older_nodes` in `place/src/step/run.rs`). So the rehearsal and the replay sent different statements.

**Test.** `tests/cases/run EE5`.
