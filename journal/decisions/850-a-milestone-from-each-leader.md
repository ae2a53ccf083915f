# 850. A milestone from each leader

## The problem

After [600](600-milestones-again.md), a node still believed a stranger's map in three cases: the metadata group was silent for 3 s, the map showed no other shared node in service, or its group had been founded again.
Three machines went on from images and confirmed four rows. Two were then killed, a left-out fourth called, and a row vanished.

The root was that a cluster which goes back and only writes rows leaves no trace in its map. The abandoned map then continues its own, exactly as if the node had been away.

## The options

| option | verdict |
|---|---|
| A longer timeout. | It only moves the loss to a longer outage. |
| No timeout, and nothing else. | A history that has replaced the shared nodes is still believed, and so is a shared node that was left out. |
| **Each process that leads the metadata group commits a milestone. A parted map is adopted only from the group. No timeout.** | Chosen. It needs no new format. |
| A milestone only after a reboot, by the bookmark's lineage. | Not built. It saves an edit for each restart, but rests on one more mechanism. |
| Drop the question to the group for a stranger, since the milestone covers that. | Not built. The question covers the moment before the milestone, and a history with over 256 later ones. |

The rule is "the leader's map has a milestone by this process", which needs no state. A lone replica commits none, or an old image of it could overtake the cluster that grew from it.

## What the timeout had hidden

A node of the abandoned history held the group's answer back as an early packet, because the answer came with a newer list of tokens. It had got the true map only by the timeout. The answer, and the hints to the group's leader, now pass while a map is in doubt.

Such a node could also publish its own map, by making an edit before it was refused. An edit now starts from the group's document if the two have parted.

Two scripts of the simulator took any new version for a move. One cut the power of the group after each, and so never got past the next leader's milestone.

## What it costs

One edit, which every node adopts, when a new process leads the group. If only the group's machines go back while all the others are down, the map now counts as edited, so [TS3](../bugs/TS3-sound-nodes-of-an-abandoned-history.md) no longer needs an operator's edit.
Two nodes with old maps, who know only each other, wait for a stranger's map until the cluster marks one of them as down.

## The tests

Four scripts in `crates/sim/src/regressions/restores.rs`.
