# 69. Hung disks

## The problem

Five nodes held ten places, with one node's data on a file system of its own, and a client wrote to every place. We froze that file system
with `fsfreeze` for 12 s. Writes to the node's two places waited 12.3 s, no election took place, and `status` showed the node as `up`.
The node's thread never touches the disk, so it went on answering pings, and its followers had no reason to replace it.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| option | why not |
|---|---|
| Exit the process, as CockroachDB does after a long stall | The node must carry on after a thaw. A process that waits for a frozen file system cannot exit anyway. |
| Fall silent, as for a full disk | It reuses the most code. But peers cannot say what is wrong, and a stall of a disk that all nodes share would depose every leader. |
| Transfer the leadership | A replica that has won an election but cannot sync its first entry has nothing to transfer, and a hung follower would still count as alive. |
| Time each file operation in the server | The simulator could not run the detection. |
| **Detect it in the node, stay connected, and tell the peers** | Chosen. |

The node counts how long writes have waited since the disk last made progress, so it does not matter which file operation is blocked.
After 2 s it sets a flag in every packet. Such packets no longer keep it alive at its peers, so the usual failover follows 0.6 s later.
The node steps down only where the other replicas can replace it.

Three details keep a slow disk from looking hung:

- Every sync counts as progress, including those of the log's upkeep, because one batch can wait for several.
- A large write is synced every 8 MiB. A limit that grew with the size of the waiting writes would have delayed the failover of a busy node.
- Time during which the whole process was paused does not count.

An idle node writes nothing, so it would not notice a hang until a client had waited for it. It therefore probes once a second, with a write of
no bytes and a sync. The empty write blocks on a frozen file system, and the sync is meant for a hung device, which we could not test.

## Results

Real processes on a shared machine with a load average over 100. The new binary was a debug build.

| | before | after |
|---|--:|--:|
| failover under writes | none in 12 s | 2.7 s in both runs |
| longest write | 12.3 s | 2.7 and 2.8 s |
| failover of an idle cluster | not measured | 2.9 and 3.0 s |
| failover during a night of 1,500 hops/s | not measured | 2.7 s, twice, with no violation |
| `status --wait-healthy` after the thaw | | 0.3 s at most |
| elections in 30 s of back-to-back freezes of 1 s | 0 | 0 |
| the same with freezes of 1.5 s | not measured | 0 |
| CPU of an idle node's log thread, one sample each | 222 µs/s | 313 µs/s |

With `--hung-disks`, 1,800 simulator seeds from six blocks found no violation, and 625 hangs passed the check that places fail over in 5 s.

## What went wrong

- When all disks hung and then responded together, the first version still held elections. Each node had taken the others for dead, and the first
  two to hear from each other replaced the third. Now a node whose own disk is hung does not count that against its peers.
- Because the node stays connected, it answers requests for its status, and `place add` and `node remove` took that to mean that it was up.
- A node that was removed while its disk hung waited for the log's thread with its ports still open. `node remove` reached it, and was told that
  every node was down. A stopping node no longer waits for a disk that it knows to be hung.

## What remains

If the node's own thread blocks, the node looks paused: its places fail over, but it cannot say why. That can happen when its binary is on the
hung disk, or while it rewrites `cluster.json` as a cluster grows from one node.
