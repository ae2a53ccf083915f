# BK5. A late write spoils a backup that exits 0

**How it showed.** A slow write of an abandoned attempt took effect after the next attempt's, and `--verify` found the object damaged.

**Found by** an independent tester (a model).

**Cause.** A write that was refused for its condition was repeated with none.

**Fix.** No file is written by an unconditional request. A later attempt, and any at a store without conditions, is an upload in parts, which is aborted before the next begins. Before the manifest is written, every object must have its size and its latest attempt's mark. A folder's files are checked for their sizes too. [Decision 1070](../decisions/1070-writing-to-a-bucket-safely.md).

**Test.** `bucket::tests::no_late_request_of_an_abandoned_attempt_changes_the_next`, and the two tests after it.

**Cost.** One `HEAD` for each file. At a store without conditions, a small file takes five requests in place of one or two. The store must keep an object's metadata.
