# 600. Milestones again

## The problem

A cluster that goes on from old disks uses its map's versions a second time, and a left-out machine then imposed the abandoned map ([KN1](../bugs/KN1-a-left-out-machine-imposed-its-map.md)).

## The options

| option | verdict |
|---|---|
| Only halt on copied files. | Built, and it makes the first reproduction hold. But the loss comes back after `accept-loss`, and images never halt. |
| Raise the version by a large step after an accepted loss. | Not built. It misses images too, and lets three old machines overrule a cluster that has truly gone on without them. |
| The first release's milestones. | They left [six gaps](../bugs/R15-a-map-from-an-abandoned-history.md#what-is-left-r15b). |
| **Milestones, and a question to the metadata group.** | Chosen. |

## What differs from the first release

- The lists are complete until they are cut, so two maps need not share a milestone. Additions of nodes are never cut, so a long abandoned history is still known.
- Before it believes a stranger, a node has the metadata group outdate its own version. If the group is still at that version, the histories part there, on every node's disk.
- A parted map from a node that both histories share is refused if the metadata group answers with an older one.

The milestones follow the encoded map, and only at format 14, so a map of format 13 has the same bytes as before.

## What failed

At first a node that was added again started on its namesake's data. The map's JSON has no milestones, so they never reached `cluster.json`. The answer to `node add` now has those that added nodes.

## What is left

A node still believes a stranger if the metadata group is silent, or if the offered map shows no other shared node in use. It sees the same when it has merely been away. A cluster at format 13 has only the halt.
