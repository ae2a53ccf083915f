# R4c. A cluster of one halted after its directory was copied, or moved to another disk

**How it showed.** After `cluster down`, `cp -r A B` and `cluster up B`, every place waited for `place accept-loss --force`.

[The independent check of the promises](../decisions/111-checking-the-promises.md) found this bug.

**The cause.** [R4b](R4b-whole-first-machine-restored.md) took any copy of all the files for a restore.

**The fix.** A restore of a machine puts the files back where they were, so the file `origin` now holds its path too. At another path the node only gives unknown peers 3 s to call, as after a reboot.
Commands also said only that the place gave no answer. A node whose own replica has halted now adds that, for any kind of halt.

**The test.** `only_a_watermark_that_was_put_back_together_with_the_data_counts_as_a_copy`, in `crates/server/src/watermark.rs`.

**The cost.** An old backup that is unpacked into another directory looks just like a move, and so joins what is left of R4b.
