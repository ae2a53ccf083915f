# R10. With two empty disks, a place dropped its last confirmed writes and said nothing

**How it showed.** All three nodes stopped under load and two came back empty. The lazy follower refilled them, without the last rows.

An independent review of replication reported this bug before the round of fixes.

**The cause.** Recovery took the highest of the answers, however many disks were known to be bad.

**The fix.** The place halts (see [R3](R3-second-history.md)), `status` says why, and `place accept-loss --force` lets it go on from the copy that is left. This needs no watermark: a replica
remembers that every member once had an entry, so it knows that an empty peer has lost something. If a node was idle when it stopped, its watermark says exactly where its log ended. A copy that
reaches that far lacks nothing, so the place then goes on by itself, as it did before. The watermark is not synced, so it counts as exact only until the machine reboots.

**The tests.** `two_empty_disks_halt_the_group_until_the_loss_is_accepted_even_without_watermarks` and the test after it in `crates/node/src/replica/tests/provenance.rs`, and
`a_place_goes_on_from_its_last_copy_only_when_the_loss_is_accepted` in `crates/cli/tests/cluster/disks.rs`.

**The cost.** Two emptied disks usually need an operator now, even if the third happens to have everything.

Two tests of the command waited for such a halt, and hung when their nodes happened to have been idle. They now accept the loss only if the place says that it has halted.
A third blanks the watermarks, as a power cut may, and requires the halt.
