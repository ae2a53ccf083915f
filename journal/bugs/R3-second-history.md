# R3. Nodes that started without their disks began a second history, which overwrote the true one (also D9)

**How it showed.** Three nodes started once on empty directories, or with their logs set aside, and served an empty place. Restarted one at a time on their real disks, they lost the real rows.

Independent reviews of replication and of storage reported this bug before the round of fixes.

**The cause.** Three empty answers ended recovery, as in a new cluster, and nothing told one history of a group from another.

**The fix.** A node keeps a *watermark* in the cluster's directory from its first sync onwards. If its data is then behind that, each replica stores that it has lost entries until it has
caught up, and says so in its answers. A replica that finds a quorum of such disks halts. In case the watermarks are gone too, each history has a random id, and replicas that find two
of them all halt and change nothing. The id binds a replica only once an entry is committed, because a first leader may be replaced before that. Offers do not carry the id: a place
is never started again from nothing, so the way on is `declare-lost`.

**The tests.** `crates/node/src/replica/tests/provenance.rs`, `nodes_that_start_without_their_disks_wait_for_them` in `crates/cli/tests/cluster/disks.rs`, and the model's `--empty-together`, `--histories` and `--second-history`.

The case `power-loss` made its first starts by emptying every node's data, which is exactly this bug's fault. It now deletes the watermarks too.

**The cost.** Raft's messages are six bytes longer, and the log has a new kind of item. The log's thread writes the watermark, without a sync, when a node falls quiet, when it wakes, and every 10 ms
under load. (Once a second was too seldom: a disk that went back by less than that passed for sound beside an empty one.) Deleting the data of every node no longer gives a fresh cluster: use `cluster init` in a new directory. If all three nodes lose their watermarks with their data, they still serve an empty
place until a real disk returns.
