# 801. A cluster from before format 14 upgrades with its nodes stopped

## The problem

Every fix of format 14 had a second path for clusters that stayed in format 13, and several of those paths had known wrong answers. To delete them, this binary must never run in format 13, nor beside a node that does.
Nodes start one by one, some are down, and any may be killed.

## The design

1. A node whose data and `cluster.json` both predate format 14 greets its peers before it writes anything. If one runs an earlier release, it exits 2.
2. Otherwise it raises its directory to 15, and greets with version 15 alone. An old node that starts later is then cut off, which Raft already tolerates.
3. A map of format 13 counts as 14 (`version_in_use`), and its next edit raises it to 15. The leader of the metadata group makes one at once.

## The options

| question | chosen | the other ways |
|---|---|---|
| Who raises the map? | Any edit, since each is based on the metadata group's own document. | Reading 13 as 15 when a map is decoded needs no edit. But a node that missed the switch to 14 would then write format 15 into a cluster that can still go back. Waiting for all nodes would let one broken machine hold up the rest. |
| What do places do until then? | They use format 14, which is right whether the cluster is old or only this node's map is. | Refusing to lead would stop every place while the metadata group lacks a quorum. |
| A peer of 0.3 greets with 13 to 14. Which does its cluster use? | The node asks it for its map, which any release answers. | Refusing outright would stop a roll at a node with an empty disk and an old `cluster.json`. No route without a token gives the format. |
| Which format does the directory get? | 15. | With 14, release 0.3 could open it again, and would find places in format 14 under a map of 13, which it has never run. |
| An old node is met after the start. | It is refused, and the log says so. | Exiting would let one forgotten machine stop the upgraded cluster. |

## What it costs

The calls took 60 ms on one machine. A peer that accepts and stays silent, as a paused one does, delays the first start by the 10 s of a handshake, and then counts as down.
A node with an empty disk and an old `cluster.json` that reaches no peer refuses release 0.3 until it hears from a node of 0.4, or restarts.

## How it was tried

With real binaries of 0.2 and 0.3: a roll, an emptied node, a paused old peer, old nodes that start later, a node that never returns, and a backup that 0.2 had restored.
The simulator has no old binary. It runs 40 orders of starts and power cuts from a map of format 13. A script that planted an old map on the disks failed the simulator's own check, since no two maps share a version, so it now sends the edit that such a node would.

## What stays

- Comparisons with `VERSION_14` in `state/` and `home/`, which say what stored records mean.
- `Block::version_for`. A receipt that was stored in format 13 may have refused a statement that is allowed now, and its replay must refuse it too.
- The branches for old nodes in `Table._items` and `_close_dropped`. An agent of 0.3 may stand in those functions, and takes new code only if they are unchanged.
