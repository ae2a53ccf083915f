# 350. Three stuck seeds, and a lost write

## Superseded went over a cut link

Seed 104015103 stalled for good. A node's recovery questions went round a cut link, but the reply that its lineage was superseded ([262](262-lineages.md)) went directly, and was lost every time.
It now names the group, and takes the paths that an answer would.

## A neighbour that had forgotten a lineage

A review noted that only a lineage's first run announced it. So a neighbour that lost its disk during a later run never learnt it again. We first took that for a rare stall. **It loses a confirmed write.**
It takes a node whose own disk was once emptied, a move to another machine, a restart there, a neighbour's disk emptied, and a move back within two minutes beside a dead peer.

Our first scenario passed without the fix. The moved node's old disk remembered the neighbour's earlier lineage, and that made the neighbour wait. Only with the first step above did two replicas commit different entries.

| option | verdict |
|---|---|
| Treat an unknown lineage as superseded | It misses a neighbour with an old disk, which knows the wrong lineage. |
| Announce inherited lineages too | Done, but an announcement can be lost. |
| **Answers name the lineage, as questions do** | A replica cannot recover without answers. A mismatch makes the answerer begin a new lineage, which disturbs no replica that has recovered. |

`crates/model` still does not move nodes between machines.

## Code freed during a preload

In seeds 21001051 and 21001083 an offer was held back for a preload, and its program was freed meanwhile. The offer then waited for the program, and was preloaded again, for ever.
A slow link is enough to cause that. The program is now fetched before the preload, and kept during it. The first large agent of a program no longer has its image sent twice either.

## The log's index

An array for each group ([260](260-followers-on-standby.md)) would have filled the memory if two indexes were far apart. We found no way for that to happen, but a tree for each group is 40 lines shorter and cannot. We did not time it by itself.
The arrays had taken 0.6% of a hop.
