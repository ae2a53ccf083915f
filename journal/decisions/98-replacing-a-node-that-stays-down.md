# Replacing a node that stays down

**Problem.** A dead node stayed a replica until a person removed it. Meanwhile its places had two copies, and a restart of either stalled them, because a restarted
replica must hear from both its peers.

The replacement itself is the move of [97](97-copy-first.md), which is safe whether the old node is dead or only silent. So what remained was to decide when to
start one, and a wrong decision costs only copying. I built one design, and rejected the others by reasoning.

| question | chosen | rejected |
|---|---|---|
| Who notices? | The node's neighbours, which ping it anyway. One asks the coordinator for a survey, and the node must be silent to the coordinator too. | The coordinator polls every node all the time. That adds traffic to an idle cluster, and each new coordinator would start the ten minutes again. |
| What does the map record? | A set of nodes that are `down`, beside their membership. | Removing the node. It could never return, and a long reboot would need an operator after all. A new kind of membership was also rejected, because a node that is down must still count when `node remove` asks whether enough remain. |
| What is "many"? | Several silent nodes that are a third of the cluster or more, not counting those already replaced. A third is what one of three regions or racks is. | A fixed number, which is wrong for either 5 nodes or 600. Counting replaced nodes would stop all repair once enough had died, one by one, over the years. |
| When is the copy made? | After the dead node has lost its slot. | Before, as for a live node. The learner cannot recover without the dead node's answer, and the place would stay exposed to a restart for the whole copy. |
| What happens on its return? | It joins again, and takes its share like a new node. | Giving it back its old places. That needs a history in the map, and its old replicas are no use by then. |

A node counts an outage in steps of under a second, so that its own pause, or a jump of its clock, does not make a neighbour look long dead.

## What the simulator found

With `--replacements`, nodes are replaced after 0.1 to 3 s, so ordinary faults cause replacements too. A new fault keeps a node down until it has been replaced, and brings it
back with an intact, old or empty disk. Its disk does not count as bad while it is down, so another disk of the same place may be emptied meanwhile.

I had assumed that a node which returns always knows somebody. In one seed it came back with an empty disk and its first map, and every other node in that map had been
removed. The usual remedy is that its neighbours send it their map, but a replaced node has no neighbours. Now the coordinator sends the map to each node that is marked as down, in turn.

Two seeds in a thousand lost an entry when operators were removing nodes as well. In each, one disk of a place had been rolled back, and an operator removed a second of its nodes as dead
during an outage of over 10 s. That is two bad disks, as [66](66-removing-a-silent-node.md) says, and no replacement was involved. The simulator's earlier outages were too short to show it. In these runs
its operators now presume a node dead only if it is the cluster's one bad disk. That is stricter than necessary: these runs hardly ever see such a node return, although the runs
without replacements still do. The two seeds were not recorded, and a review that undid the change found no failure in 2,200 seeds, so this diagnosis is unconfirmed.

## What a review found

Each of these was reproduced in the simulator, and has a test now. All were in the choice of moves, which the model does not cover. (The first test of a group of two relied on timing to keep the place at two
replicas, and stopped doing so when pings changed. It now sets that up directly, and fails when the fix is undone.)

- **A group of two could lose data.** Its silent node was replaced without a barrier, came back, and deleted its copy. One wiped disk then emptied the place. A pair now waits, unless the operator
  says that the node is dead.
- **A replacement could leave two replicas on one host for good,** because the node that came back took only a fair share. It now also takes every slot that spreads a group over more hosts.
- **A pause of under two seconds let a leaving node go before its copy was made.** A move now skips the copy only for a node that is marked as down, presumed dead, or silent for 10 s.
- **Replicas were rebuilt on nodes that were short of disk.** Such nodes now get none.

## Figures

One run on a busy machine, with 4 nodes, 600 small places, `WAYPOINT_REPLACE_AFTER=10s`, and a night at 1,000 hops/s that had no violation. I killed one node. Its 450 replicas had been
rebuilt 18.6 s later, which includes the 10 s. Started again, it had 448 replicas after 5.5 s.

The fault harness ran for 150 s with nodes replaced after 2 s, and found no violation.

## What is left

- A place that stalls during the ten minutes still needs an operator, and so does everything if that place is the metadata group.
- In a cluster with one node for each depot, a depot's leader does not return to its own machine after a replacement, except by chance.
- Replicas are copied as fast as the links allow. Only the limits on moves and snapshots at a time slow that down.
