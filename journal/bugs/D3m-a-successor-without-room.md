# D3m. A retirement or a loss filled the disks of the successor for good

**How it showed.** depot-2 held 200 MB of results, and its successor was on disks of 128 MB. After `place retire depot-2`, or `place declare-lost depot-2 --force`, those disks were full.
No place on them had a leader, nor had the map. `forget` waited, and a restart of every node did not help.

A review of the operator's tools found it.

**Cause.** The accounts limit what agents and clients store, but not what a place takes over from another. A handover was compared only with the constant 256 MiB. Salvaged outcomes were always
stored, and salvaged states were put off only for lack of memory.

**Fix.** Each node's account now also says how much its disk could write at this moment. We did not use the usual limit, of three tenths of a disk, because it would refuse retirements that work.

- *Retirement.* The coordinator already asked whether the successor was up, before the freeze. It now asks for its occupancy instead, which says how much room its disks have: what is free on the
  smallest, less 32 MiB. If the results may be larger, the coordinator's next `Thaw` says so, and the retiring place measures them as they would be stored, which is compressed. While they do not fit, the place
  stays closed but is not frozen, and `place retire` exits 1 with both numbers. The retirement ends by itself after `forget`, or once the disks are larger.
- *Loss.* The stand-in takes outcomes while a majority of its disks keep 8 to 16 MiB free (`place/src/leader/salvage.rs`). It waits 5 s for a checkpoint to free more. Then loss recovery goes on without the rest,
  which the replica offers again every 10 s. Whole states are put off sooner, so that they leave some room for outcomes. An outcome that another replica has already sent is not logged again.
- *Afterwards.* Our own test of that fix found that `forget` then freed nothing for as long as the place was not quiet, so the nodes went on refusing launches. Salvaged outcomes are in a checkpoint before the place
  counts them, so the replica did not see that the state had become smaller than its checkpoint. It now compares with the largest count since that checkpoint (`node/src/replica/checkpoint.rs`).

**Test.** The cases `disks:retire-onto-smaller-disks` and `disks:lose-onto-smaller-disks`. The second also fails without the third part of the fix. There are two scenarios in
`crates/sim/src/regressions/small_successors.rs`, and transcripts in `crates/place/tests/transcripts/small_successors.rs`. The simulator's surveys have no sizes of disks, so only those scenarios reach the new limits.

**Cost.** Every packet's account, `Thaw` and `Occupancy` have new fields. A retirement now waits if it would leave one of the successor's disks with under 32 MiB, where that node would take no new work. The place is
closed by then, and cannot be opened again. Outcomes that do not fit read `PlaceLost` ([D3n](D3n-outcomes-that-do-not-fit.md)). Until their batch is forgotten, the stand-in's nodes may be short of disk and refuse launches, and each replica sends
those outcomes again every 10 s.

The room is not reserved. A disk can still fill up if something else takes over 32 MiB of it between the check and the handover's arrival, or if the results grow by that much. Memory is not checked ([D3p](D3p-a-handover-and-little-memory.md)).
