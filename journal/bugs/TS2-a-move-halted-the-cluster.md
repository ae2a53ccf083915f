# TS2 and TS7. Moving a stopped cluster halted it, and then failed launches

**How it showed.** After a clean stop and a copy to another disk, or a copy of the data and a `chown -R`, every place halted. `accept-loss` then failed a launch that had received its one message long before.

**Found by** an independent tester (a model).

**Cause.** The fix of [KN6](KN6-copied-disks-were-believed.md) took every copy for a loss. The audit stops a launch that may have missed a message.

**Fix.** [A clean stop seals the files](../decisions/750-sealed-files.md). A cluster's only node still halts, as in the last release, but its audit ignores a mark that is in the same log as the launch. `accept-loss` says that such launches may fail.

**Test.** `copied_files:stopped-cluster-moves`, `move-and-chown`, `only-node-moves`, and both cases of `cold-copies`.

**Cost.** An old copy of a whole, cleanly stopped cluster serves without halting, as in the last release.
