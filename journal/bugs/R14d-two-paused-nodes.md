# R14d. Two nodes that were paused together wait for a third that died meanwhile (open)

**How it showed.** A review of the core found it. Two nodes were paused for 7 s, and the third was killed. The two woke, and did not serve until the third was started again. After a pause of 3 s they served at once.

**The cause.** After a gap of 5 s, a node listens for a ping on an old connection, to tell a pause from a restore of its memory ([R14b](R14b-a-pause-is-no-restore.md)). It sends none meanwhile. So each of the two
waits for the other, and then both recover, which needs the dead node.

**Why it is not fixed.** The two would hear each other if they pinged while they listened. We did not build that, because it would let one bad disk lose data. Suppose that B is paused, and that A is snapshotted,
commits a write with C, and is put back. B has sent A nothing since the snapshot, so its connection to A is as A remembers it, and its ping shows A a mere pause. A and B would then make a majority without the write.
Today a B that has just woken sends no ping until it has heard C, or has begun to recover itself. We reasoned this out, and did not run it. A stall that ends when the node returns is the lesser harm.

**The test** is the case `replication:two-paused-beside-a-dead-node`, which is expected to fail.
