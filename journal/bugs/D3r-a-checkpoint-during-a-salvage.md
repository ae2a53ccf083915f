# D3r. A checkpoint during a salvage took the last room on the stand-in's disks

**How it showed.** A place with 56 or 86 MB of results was declared lost, and its stand-in had disks of 96 MB. In 3 of 13 runs, two of those disks filled up for good. Loss recovery never ended, and `forget` hung.

A review of [D3m's fix](D3m-a-successor-without-room.md) found it. It was there before that fix too.

**Cause.** A replica begins a checkpoint only if the disk has room for its state, but the state's size leaves out salvaged outcomes that have yet to be judged. So followers wrote 45 MB into their last 48 MB, while more arrived.
We inferred this from the sizes of the files and from the code.

**Fix.** A checkpoint also needs three times the size of those outcomes to be free (`node/src/replica/checkpoint.rs`).

**Test.** No test shows it every time. The case `disks:lose-onto-smaller-disks` passes through the same state. The finder's script was stuck in 1 of 9 more runs without the fix, and in none of 18 with it.

**Cost.** On a small disk, a stand-in's log is not shortened until the salvaged outcomes have been judged.
