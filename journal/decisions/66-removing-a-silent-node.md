# Removing a node that does not answer

**Problem.** `node remove` had two paths. A node that answered was drained. A node that did not answer had its disk given up at once, by
gossip, with no check but the number of nodes that would remain. The client repeats its request until the removal ends, and each
request chose a path again, so one missed answer was enough. With 6 nodes and 60 places, I removed two live nodes and paused both for 7 s.
Both commands hung, and 6 places still had no leader a minute later, with every disk intact.

Nobody can tell a dead node from a paused one. So the design must be safe when that guess is wrong.

## Options

Only the last was built, so the others have no figures.

| option | why not |
|---|---|
| Wait longer before giving up the disk. | A longer pause has the same effect. |
| Check for lost quorums at the node that takes the request. | Two requests at two nodes each pass the check. |
| Make giving up a disk an ordinary edit of the map. | The map's own group may be stalled, waiting for the dead node. And a paused node's disk would still be thrown away while it might hold the only copy of a write. |
| Collect promises from the node's peers, without Raft. | That is a second consensus protocol, whose promises an emptied disk forgets. |
| **Every unforced removal is a drain, and a silent node's seats are rebuilt one at a time.** | Chosen. |

## The design

1. The steward takes a seat from a silent, leaving node only if the group's other replicas are sound. The map already allows one move
   for each group at a time, so overlapping commands need no other lock.
2. The newcomer first waits for the old replica, as in any move. Each of the other replicas reports where its log ended once it had
   begun to ignore the old node, and where it ends on disk now. When each has reached the highest of the former, the old disk holds
   nothing that is not on both, and the newcomer may start empty.
3. The node is removed only when no group depends on it.

My first version of step 2 only asked whether the other two replicas were sound. That is wrong, because a report can be old by the time
that its edit commits: a write may be on the paused node and on one other, and that other may have been emptied since. The comparison of
logs stays true once it is true, so the age of a report does not matter.

**A stalled group.** A restarted replica waits for both its peers, so with one dead its group never becomes sound. Here something has to be
assumed: that the restarted disk was not rolled back. We assume it only if the node was already down when the operator gave the command,
and has then been silent for 10 s, and never for a replica that finds its disk empty. Going on without an answer stores nothing and bans
nobody. So it needs no quorum, which is what frees the map's own group, and two operators who do it at once destroy nothing.

**Force.** A forced removal carries the list of groups that it may lose, and is refused if it would lose another. The client learns the list
from a first request and prints it. For a node that is up the check is part of the map's edit. For one that is down it cannot be, since the
map may have no quorum, so the list counts every other silent node as gone too.

## Figures

6 nodes and 60 places, with no load but the other builds on a very busy machine. One run each. The old binary is a release build and the new
one is not, so the times show only that nothing waits for a timeout.

| | before | after |
|---|---|---|
| remove two live nodes, and pause both for 7 s | both hang; 6 places without a leader | both succeed in 9.0 s; all 1,200 rows are there |
| remove a live node | 1.2 s | 1.8 s |
| remove a killed node | 1.5 s | 2.3 s |

The simulator's new flag `--overlapping-commands` has two to four operators add and remove nodes and add places, while others retire and lose
places. With the old rule planted (`give-up-a-silent-disk.patch`), 17 of the first 40 seeds fail, 5 of them with a destroyed quorum. With the
new rule, 2,000 seeds passed: 400 each of the ordinary, frenzied, regional, full-disk and planned-stop blocks.

It found one flaw in the new design. At first only the map's replicas were told directly that a node was presumed dead, and all others read it
from the map. If the map was stalled too, they began their 10 s only after its 10 s. Now all of the node's peers are told.

## What a review found

- **A node with a hung disk could not be removed once one of its peers had restarted.** It still sends packets, and each packet started the
  10 s again, although it could never answer the restarted replica. Now only a packet from a node whose disk works does that.
- **`declare-lost` could lose a second place whose disks were intact.** A retiring place began its handover even if its successor had long been
  down, and a place that is handing over is lost with its successor. Now the successor must answer a ping first. We did not try to send the records
  to another place instead, because the lost successor may already have acted on them. So a successor that fails during the handover still costs both.
- **A node that was up could be removed while it held the only trace of a launch.** It had a replica of a lost place, and was waiting for the census
  before it could report that place's launches. Seed 7,000,034 showed it, with both `--overlapping-commands` and `--hung-disks`. A node that answers
  is now removed only once it has reported them.

## What is left

- A replica that has never stored anything looks like one that was emptied. If a node dies while one of its peers is in that state, its
  removal needs `--force`, although nothing may be lost. That happened in 14 of the 2,000 seeds. In those that I read, the node died or a
  peer went down in the cluster's first seconds.
- A replica that was emptied, partly caught up and restarted again is not recognised as emptied.
- The model in `crates/model` still does not cover moves, so step 2 rests on the argument above and on the simulator.
