# R14c. A restored replica could recover on answers from before its snapshot

**How it showed.** Only in `crates/model`, once that covered restored memory (`--snapshots`). An answer to a recovering replica was on its way when the snapshot was taken. After the restore it counted again, and the replica voted twice in one term.

The model checker found this bug.

**The cause.** The nonce in a recovery question was the node's incarnation, which a restore does not change.

**The fix.** The node draws a new nonce whenever a suspension makes its replicas recover.

**The test.** `a_restored_replica_takes_no_answer_from_before_the_restore` in `crates/model/src/recovery/histories.rs`, where the old behaviour is a flaw. No test of the node itself shows it.

**The cost.** None.
