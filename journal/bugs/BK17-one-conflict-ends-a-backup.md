# BK17. One 409 `OperationAborted` ends a backup

**How it showed.** The command exited 1 at once, and deleted what it had written.

**Found by** an independent tester (a model).

**Cause.** Only one of S3's names for a conflict counted as passing.

**Fix.** Every 409 is repeated.

**Test.** `bucket::tests::a_conflict_is_tried_again`.

**Cost.** A lasting 409 is reported after a minute.
