# D3d. Large agents could fill small disks completely, and a cancel then took their places down.

**How it showed.** Sleeping agents of 500 KB filled three disks of 160 MB to the nodes' own limit. In about two runs of seven a disk reached 100%, before the `cancel` or during it.

[The independent check of the promises](../decisions/111-checking-the-promises.md) found this bug.

**Cause.** There were three. In a burst, each place's leader counted on the same free space, so the places came to twice their limit. The log then kept old checkpoints ([D3b](D3b-garbage-behind-a-checkpoint.md)).
And a cancel writes each agent's state once more, in its report.

**Fix.** A step that grows its place by over 16 KiB now waits while the place's uncommitted records exceed an eighth of the room on the disks. And once the disks
have used half of their room, a failed agent's state stays at its place, and its record holds only a delta from the image that is stored there (`place/src/state/left.rs`). That is safe only if every replica has the image,
so the place elides no image of that resident, or of an older one, from then on.

**Tests.** `a_place_takes_only_a_part_of_a_small_disk_before_the_others_can_know`, in `crates/place/tests/transcripts/room.rs`. The two after it show the cancel.

**Cost.** Agents grow more slowly on a disk that is nearly full. A cancel still writes each agent's short report. Records and states have a new change and a new field.
