# 56. Detours: a network that fails in part

## The problem

On 600 machines at 40,000 hops a second, a few machines' networks half failed. Each could still talk to its two co-replicas, the client and some
relays, and to most others not at all. It kept its lead, `status` showed all well, its log was empty, and hundreds of agents stayed in doubt for
minutes. Killing it freed them. No answer was wrong.

The simulator had partial and one-way cuts, but healed them all before it required progress, so nothing had ever asked for liveness under one.
With cuts that stay (`faults/lasting.rs`), 25 of the first 55 seeds from 21,000,800 got stuck, and 26 of 47 from 21,040,000. So did each of four timed
trials, among them one parted pair of a dozen nodes.

## The options

Only the last was built. The others were turned down on argument.

- **Hand over the lead.** It needs no new traffic, and is what the kill did. But it does nothing for one parted pair, nor for requests that enter at
  the bad node, and a node cannot easily tell that it is the bad one: a region that is cut off looks the same to everybody else.
- **Send each retry another way, in turn.** No new item, but a dozen ways at one retry in two seconds is slow, and an overloaded cluster would send
  its large agents twice over on a guess.
- **Scout, and then send everything by the way that answered.** A repeat begins an inquiry with tiny items. It tells a slow place (the node echoes at
  once) from a node that is gone (no echo by any way) from a broken way (an echo by a detour only).

A leader with a quorum has a neighbour that it can talk to, so neighbours are the ways to try. Two bad machines need one of each, hence paths of
up to four nodes. Each lane is scouted, for the real failure spared connections that were already there. For the same reason a detour keeps to the normal lane.

## Figures

In the simulator, from the moment of the cut, with agents of 4 KiB and of 300 KiB:

| | before | longest hop now |
|---|---|---|
| 12 nodes, one pair parted | 76 couriers stuck | 1.8 s |
| 12 nodes, two half cut off (both ways, mute or deaf) | 200 stuck | 2.0 s |
| 64 nodes with relays, one pair parted | 7 stuck | 2.0 s |
| 64 nodes with relays, two half cut off | 137 stuck | 2.0 s |
| 600 nodes, four half cut off | not run | 2.0 s |

"Before" is of the small agents launched in the trial's second half, with both ways cut.

A request for a place whose three nodes are dead costs the cluster 21 items a second, the old retries included, and none once it is given up.
A healthy cluster pays one byte a packet, and a scout or two and their echoes for a pair of nodes, every three seconds at most, while a request
between them waits for over 1.2 s. `crowd` counts 9.76 packets a hop on 16 nodes, before and after, and 11.28 against 11.29 on 1,000. An idle node sends no item.

## What went wrong

- Seed 21,040,398 had a working detour and stayed in doubt. The destination lacked the program, its first two requests for it were lost, and it then
  asked each neighbour in turn, ever more slowly, before it came back to the one node that surely had it. Those now get every other try.
- Answers kept to a detour for three seconds after their asker had left it. A question that comes the usual way now ends that.
- The fault harness cuts links by giving each node a map with its own proxies' addresses, and a new version of the map overwrites those. Creating a
  table had come to make one (9916c0f), and the harness creates a table before its first fault. From then on all nodes shared one node's proxies, so its
  partitions were not those that it named: with that defect put back, cutting n0 from five strangers cut it from its two replicas instead. The table is now in the first map.
  Every run now ends by asking each node for its map, and fails unless each peer's address there is that pair's own proxy.
- A detour through a node that had since been removed was used until the next inquiry, so that node was still sent agents. It is now dropped with the removal.
