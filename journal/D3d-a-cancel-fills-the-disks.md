# D3d. Large agents could fill small disks completely, and a cancel then took their places down.

**How it showed.** Sleeping agents of 500 KB filled three disks of 160 MB to the nodes' own limit. In about two runs of seven a disk reached 100%, before the `cancel` or during it.

**Cause.** There were three. In a burst, each place's leader counted on the same free space, so the places came to twice their limit. The log then kept old checkpoints ([D3b](D3b-garbage-behind-a-checkpoint.md)).
And a cancel writes each agent's state once more, in its report.

**Fix.** The first two are fixed. A step that grows its place by over 16 KiB now waits while the place's uncommitted records exceed an eighth of the room on the disks. **The third is open.** The account leaves
room for it, unless many places overshoot together, or another program takes the space.

**Test.** `a_place_takes_only_a_part_of_a_small_disk_before_the_others_can_know`, in `crates/place/tests/transcripts/room.rs`. The test after it shows what is open, and is expected to fail.

**Cost.** Agents grow more slowly on a disk that is nearly full.
