# R4b. The first machine of a cluster that grew from one confirmed writes alone after it was restored whole

**How it showed.** Its data, `cluster.json` and watermark all went back to before the growth, and its peers could not reach it. Commands that knew of three nodes believed it, and what it confirmed was later set aside.
It also went on serving for 2.3 s after its links were mended.

[The independent check of the promises](../decisions/111-checking-the-promises.md) found this bug.

**The cause.** Nothing in its files differs from a true cluster of one ([R4](R4-first-node.md)). Its clients, its file system and its callers know better, and nobody asked them. It ignored every packet from
an unknown node but the map, which they send only every 3 s.

**The fix.** The node now uses all three.

- Both clients send the number of nodes in their map, in the header `Waypoint-Nodes`. A node that takes itself for the only one answers `unavailable` if there are more. It does not halt, because an owner must not be able to stop it.
- It gives the same answer from the moment that an unknown node has shown a certificate of the cluster. After a reboot it keeps its clients waiting for 3 s, so that such nodes can call first.
- No program can set the time at which a file was made or last changed. The file `origin` in the data directory holds the first of these, and the watermark both, since a copy of a busy node's watermark is changed just after its last write. If both files are wrong, or the watermark is missing beside copied data,
  the only node halts until a peer reaches it or the operator accepts the loss. One sign is not enough, because `chown` touches the watermark, and moving the data to a larger disk makes a new `origin`.

**The tests.** The cases `replication:whole-first-machine-restored`, `replication:whole-first-machine-and-an-old-client` and `replication:image-of-the-first-machine`, the last two tests of the only node in
`crates/cli/tests/cluster/disks.rs`, and unit tests in `crates/server/src/watermark.rs` and `transport/peers.rs`.

**The cost.** One more header and one more file, and the watermark has three more fields. A cluster of one takes 3 s longer to serve after a reboot. After all its files have been restored [in place](R4c-a-moved-cluster-of-one.md), it needs `place accept-loss --force`.

**What is left, and why it cannot be fixed.** Take a cluster of one whose machine is shut down, and make an image of its disks. In one future the machine is started again, and must serve with no operator. In another the cluster
grows, and the machine is later started from the image where no peer reaches it. Until a peer or a newer client calls, the node has the same disks and the same inputs in both, so it does the same in both.
A clock does not help, because the first machine may stay off for as long. The case `replication:image-of-the-first-machine-and-an-old-client` is expected to fail. A file system that does not record when a file was made leaves a restore of files
just as invisible.

**Closed since.** [Growth replaces every token](../decisions/132-tokens-on-growth.md). An old image with an old client is now in the fault model.
