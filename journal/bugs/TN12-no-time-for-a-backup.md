# TN12. A lone node that meets damage while it shrinks its log exits at once

**How it showed.** One byte of a live item in the only node's log was changed. The node exited when it next shrank the log, and did not start again, so no backup could be taken.

**Found by** an independent tester (a model).

**Cause.** Freeing a segment copies its live items. The log's thread treats damage there like a failed write, although nothing has been written yet.

**Fix.** The node logs `log_damaged` and runs on. It frees no segment while the damaged item is live.

**Test.** `damage:only-log-damaged-before-it-shrinks`.

**Cost.** Meanwhile its log grows.
