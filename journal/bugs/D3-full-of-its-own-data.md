# D3. A cluster that filled its own disks was stuck for good

**How it showed.** Rows or agents filled disks of 400 MB. After that no delete, `cancel`, `forget`, read or restart worked.

An independent review of storage reported this bug before the round of fixes.

**Cause.** Nothing stopped a place from growing beyond what could be checkpointed, and the log retried a checkpoint that did not fit for ever, with all other writes behind it.

**Fix.** The disk is one more limit in [the account](H1-agents-that-keep-spawning.md), with room for the largest checkpoint and for a copy of another. A lack of disk only holds work
back, because another program may be the cause. Places write slowly while that room is at risk. The log postpones a checkpoint that does not fit, or that would leave
no room to free a segment (`server/src/log/postpone.rs`).

**Test.** `a_lack_of_disk_holds_a_step_back_and_fails_nobody` in `crates/place/tests/transcripts/room.rs`, `a_checkpoint_that_does_not_fit_holds_up_no_other_write_and_keeps_its_code` in `crates/server/src/log/tests/small_disk.rs`,
and the cases `disks:full-of-rows` and `disks:full-of-agents`.

**Cost.** One place may take about three tenths of a disk, and many together about half. A follower's small disk now limits its places too. Records, states and packets have new fields.
