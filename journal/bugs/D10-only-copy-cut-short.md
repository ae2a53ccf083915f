# D10. The only node started from a log that had lost its end, and said nothing

**How it showed.** With its newest segment removed or cut in half, or without `log/`, the only node of a cluster served fewer rows than it had confirmed.

An independent review of storage reported this bug before the round of fixes.

**The cause.** Nothing outside the log said where it ended.

**The fix.** The watermark says so (see [R3](R3-second-history.md)), and the only node does not start from a log that ends before it. Its message says which file to delete in order to go on from what is left.

**The test.** `the_only_node_does_not_start_without_its_log_until_it_is_told_to` in `crates/cli/tests/cluster/disks.rs`.

**The cost.** Restoring the only node from a backup needs that one step more. The only node writes its watermark after every sync, which is one more small write for each commit
(`the_only_node_notices_the_loss_of_its_very_last_write` in `crates/server/src/watermark.rs`). It does not sync it, so after a power cut the watermark can be too far behind to show a loss.
