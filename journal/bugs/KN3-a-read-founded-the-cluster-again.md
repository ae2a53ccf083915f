# KN3. A mere `table dump` founded an empty cluster again

**How it showed.** The operator's machine was put back to an image from before the founding, and the nodes were empty. `table dump` founded the cluster, and exited 0 with no rows.

**Found by** an independent tester (a model).

**Cause.** Every command used an unused ticket. A node also offered its empty disk although its watermark showed that it had had replicas.

**Fix.** Commands that only read data found nothing, unless there is a backup to load. A node with such a watermark answers that the cluster has been founded.

`status`, or a command that changes something, still founds again if the nodes have lost their watermarks too. Every file is then as it was before the first founding, so no file can tell. We chose to keep founding implicit: a command of its own, or a ticket that expires, would close this.

**Test.** The last two tests of `crates/cli/tests/cluster/founding.rs`.

**Cost.** A script whose first command on a new cluster only reads must run `status --wait` first.
