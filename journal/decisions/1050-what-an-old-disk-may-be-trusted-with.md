# 1050. What an old disk may be trusted with

## The problem

Two decisions rested on a disk's map before anything had confirmed it: who is an operator ([DK2](../bugs/DK2-an-old-disk-admitted-a-revoked-operator.md)), and whether an ally is still a member ([DK4](../bugs/DK4-a-removed-ally-and-an-old-disk-served-a-second-copy.md)).
Neither can simply wait for the confirmation. The first must work in a broken cluster, and the second is how the metadata group itself recovers beside a dead node.

The watermark now notes the furthest map version, and all the removals, that the node has had on any disk. It is synced before the node acts on either. It follows the bytes that release 0.4 reads, with a checksum over both.
It never goes down with an old disk, or a second copy put back would go unnoticed. It is reset only once a node that lost data has had its map confirmed, since the whole cluster may have gone back.

## Removals

The last two were built. The others were judged by reading the model and the code.

| option | verdict |
|---|---|
| Take the removals from the watermark and `cluster.json`, and count no removed node's answer. | Unsafe. A replica in an old configuration would stop asking the removed node, and ask only one that has been replaced since. The model's flaw `RemovalAheadOfTheMap` loses an entry in that way. |
| Only let a replica that has lost entries distrust a pact. | Not enough. If its slot has moved since, the watermark has no log to compare. |
| Evidence from outside only makes a node wait. A pact counts only if nothing shows a loss, or a later map or removal. | Safe, but with one node dead and another's data emptied, a real cluster stopped until `node remove --force`. That accepts a loss, which can fail launches, although nothing was lost. |
| **The same, but a loss does not matter if the watermark is known to be the latest, and the replica had recovered under it.** | Chosen. The watermark must be untouched and of this boot, because an image would bring back an old one. A replica that doubts still keeps the pledge, and asks its ally again, since the doubt can end. |

## Operators

| option | verdict |
|---|---|
| Demand `ca.key` only if a loss is known. | An image of a whole machine shows no loss. |
| Demand it until the map is confirmed. | After a power cut that one machine does not survive, a second operator could not even see the status. |
| **Demand it unless the watermark, and a peer or the bookmark, corroborate the map.** | Chosen. With one bad disk, a revocation that every node has confirmed is on one of any two. A peer that has missed it would admit the token itself. |

The existing signed token was not reused as the proof, because every node sees it at the founding. A countersignature names one node. A challenge would also stop that node's own replay, but costs a round trip, and a node gains nothing by fooling itself.
