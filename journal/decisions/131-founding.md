# Founding: the map names the disks

## The problem

An empty node could found a cluster, so three machines that were installed afresh were exactly a new one ([R3c](../bugs/R3c-machines-installed-afresh.md)).
Three mechanisms narrowed that gap, and none closed it: referees that remembered disks, milestones in the map, and a vote on the first map. All three are gone.

## Who founds

| option | verdict |
|---|---|
| A flag on `serve`, like etcd's `--initial-cluster-state new`. | The flag stays in the unit file, and founds again. Not built. |
| A command of its own, like `cockroach init`. | Every script would have to change, and it too can be run twice. Not built. |
| **A ticket that any first command uses up.** | Chosen. Scripts that wait with `status` work as before. |

The ticket holds its own inode and time of birth, because people copy the whole directory to every node and into archives before the first start.
A plain file would have left an unused ticket in each of those.

## How a group is founded

The first design had the coordinator ask replicas to found a place, and then mark it born. We reversed that. One edit of the map names the founders'
disk ids, and a place has no replicas before it. That needs no new message, and no state that a repeated founding would have to undo. A blank replica on
any other disk counts as one that has lost its data, so the existing rules for halts decide the rest. A disk that is found to have lost data draws a new id.

A quorum of founders is enough, so a cluster still starts while a machine is late. The command waits 2 s for the rest, because their places otherwise cost an edit of the map.
A released map names no founder and no unborn place, which makes an upgraded cluster a founded one.

## What it showed

Nodes now get their first map at different moments, and two tests of links that lose large packets began to miss their limit. After a test of its links had succeeded, a leader
made no other for 10 s, so a link that broke just then was noticed too late. That pause is now 5 s.

The simulator found a replica that recovered from an empty disk before its group's first election. It had then stored nothing, so after a restart it counted as lost again,
and one more bad disk halted the place. Such a replica now stores a term of at least 1.

## What is left

An image of the operator's machine from before the founding has the ticket. It founds nothing if any node that answers has a map, and founds again if all are empty.
Without the milestones, nothing protects a cluster whose nodes' files have all been put back. Both are in the fault model.
