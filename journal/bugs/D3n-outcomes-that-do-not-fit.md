# D3n. Outcomes that the stand-in's disks cannot hold read `PlaceLost`

This bug is open.

**How it showed.** A place with 200 results of 1 MB was declared lost while its replicas were up. Its stand-in was on disks of 128 MB. `results` showed 112 of them, and `PlaceLost` for the other 88.

We saw it while we tested the fix of [D3m](D3m-a-successor-without-room.md), which causes it. Before that fix the disks filled up, and the cluster was stuck for good.

**Cause.** Loss recovery must end without an operator, because no batch can be forgotten until it has. It gives every launch an outcome, so a launch whose real outcome has no room gets a provisional report, as in
[K8c](K8c-a-replica-that-returns-late.md). The replica keeps the real one, writes it to `lost/` in its data directory, and offers it again until it fits or its batch is forgotten.

**What was tried.** Outcomes may take all of a disk but 16 MiB, where other data stops at three tenths. Two fixes were not built. To choose a stand-in by its room, the places would have to be asked before the loss is declared.
To serve an outcome from the replica that has it, `results` would need a new exchange between nodes.

**Test.** `an_outcome_for_which_the_stand_in_has_no_room_is_not_reported_as_lost`, in `crates/place/tests/transcripts/small_successors.rs`, is expected to fail.
