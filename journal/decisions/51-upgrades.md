# Upgrades

Writing [docs/guides/operations.md](../../docs/guides/operations.md) meant doing each procedure under a checked night. Its last table has the figures.

**When may the next node stop?** `status --wait` returns with a node down. Stopping a second one then held hops for 2.6 s, which was as long
as it stayed away. Scripts rely on `--wait` during outages, so `--wait-healthy` is a new flag. It asks about the whole cluster. Asking only
about one node's neighbours would allow several to stop at once, but would also let a binary that cannot start roll on past its first victim.

**Handing over on SIGTERM** reuses the balancer's transfers, and stores nothing. The node also tells its neighbours, which otherwise hand
places straight back, or wait for it as their partner. An heir need not have been up for 3 s, since in a rolling restart none has. The gain on
loopback is small, because a killed node's connections break at once: the longest hop was 21 and 22 ms, against 38 and 78 ms with SIGKILL.

**A wrong guess:** that an incompatible binary was harmless once its peers and its data directory refused it. Started on an empty disk, it still
answered clients, called the night's program invalid, and so ended the night. Nodes and clients now name their protocol in a header, and
each treats a mismatch as a node that is down. Its peers also logged a mismatch only if it was a link's first failure, which after a restart it is not.

**A format that changes without its number** would look like damage, and each node in turn would set a good log aside. A test that pins the formats
would catch only the changes that it knows of. So the data directory names the release that last ran, and no other may set aside a log whose checksums are right.
At first that held for any damage, and a disk that failed before an upgrade kept its node down until someone started the old binary. Now a wrong checksum is
taken for damage by any release. The price is that a change to the frames themselves has only its number to protect it. Builds are told apart by commit, so uncommitted changes get no protection.

**That protection had holes,** which a review found. It covered checkpoints and code only. A stored map that could not be read was passed over for
the one in `cluster.json`, and the replicas that the node had gained since were dropped. A record that could not be read was a panic, after the new release
had put its name on the directory. A new release now reads both before it writes anything.

**The formats are pinned after all** (`crates/formats`). Golden bytes would catch only the changes that their samples know of, but `serde` can be made to list
every struct and variant that a type can hold. `serde-reflection` was not tried, since it wants each nested enum named to it, which is the same weakness, and most are private. Images
are encoded by hand, so for them there is a sample: one saved agent, with its modules.

**A node that has forked** exited with 1, and a supervisor would have restarted it to serve its second history again. It now exits with 2.

**`node remove` took one node's word that another was down.** It asks again every 200 ms, each time at any node, so one that was cut off or had a full disk
would soon turn a handover into the loss of a disk. In a cluster of 64, one frozen relay made five live nodes look down. The command now asks the leaving node itself, for as long as that answers.
