# 750. A clean stop seals a node's files

## The problem

Taking every copy for a loss halted clusters that had merely been moved ([TS2](../bugs/TS2-a-move-halted-the-cluster.md)). Taking none for a loss lost rows ([KN6](../bugs/KN6-copied-disks-were-believed.md)).
File times show that files are copies, but not that they are old. A copy is old if the node went on after it was made.

## The options

| option | verdict |
|---|---|
| Keep halting, and count messages so that `accept-loss` fails no launch | Not built. A safe move would still need an operator to accept a loss. |
| Make the watermark anew at a stop, and ignore its time of change | Not built. It mends only the `chown`. |
| Let neighbours compare lineages | Not built. A restart within two minutes keeps its lineage, so a quick cold backup would pass. |
| Believe a copy unless a peer has an entry of a later term | Not built. A leader can keep its term while both followers restart. |
| **Seal the files at a clean stop, and believe a sealed copy unless something has seen more** | Chosen. |

An unsealed copy may be of a running node, and counts as a loss. A sealed one is refuted by a watermark or a bookmark of another run, or by a longer log that is not such a copy.
Peers learn that a replica was moved from a position below every entry, in the field that says how much it has lost. The last release reads that as no loss, so it needs no new format.

## What is left

- If every replica that saw a later write is put back to a sealed copy, and the bookmarks have expired, the nodes have the same bytes as after a move. They must serve in that case, so they serve in this one.
- If two of three replicas are moved at once, and the third has an entry that was never committed, the place halts in vain. An answer does not say how much is committed.
- The simulator and the model have no sealed copies.
