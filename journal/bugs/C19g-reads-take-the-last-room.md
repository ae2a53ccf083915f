# C19g. On disks that other programs have filled, reads use up the room that `forget` needs

**How it showed.** A review of [C19e's fix](C19e-polling-filled-a-disk.md) found it. Other files took every free byte of all three disks. After 20 to 45 calls of `results`, `table dump`, `status --wait` or
`batches --failures`, the nodes logged `disk_full`, and `forget` did not end.

**The cause.** A read commits an empty record, to show that its leader still leads. On such a disk each one comes out of the node's reserve.

**Why it is not fixed.** A read that skipped the commit could give a deposed leader's answer, which is worse. Confirming it by heartbeats instead is a new protocol, which we [built for inspections and took back](C19f-a-short-disk-and-a-deposed-leader.md).

**The test** is the case `disks:reads-on-full-disks`, which is expected to fail.

**Closed later.** All reads are now [confirmed by heartbeats](../decisions/126-reads-by-heartbeats.md), and that entry names the tests.
