# Spreading leaders by load

**The problem.** The night was limited by one `node` thread while a third of the machine idled. Each node led an even share of the
places, and places are not equally busy: by counted work the busiest node had 1.5 to 1.6 times the mean.

All figures are for 600 places on 16 nodes, from single runs of 7 to 20 s on a 32-core machine that was shared with builds. Ratios of
counted work can be trusted. A difference of rates under a tenth cannot.

## What to measure

The thread's busy time would notice a slow machine. But a thread that batches looks busy at any load: a hop took 440 µs of CPU at a paced
40,000 a second, and 120 µs at the top rate. So work is counted from committed records, with rough weights that were guessed, not fitted.
The simulator then exercises the same code. The price: all nodes are taken to be equally fast.

## Who the neighbours are

Replicas were dealt to the next two nodes of a ring. That put the three busiest depots on one stretch of it, and a lead can only move to
a replica. A small model of the shedding rule, with a follower at a fifth of a leader's cost, gave the busiest node over the mean:

| replicas at | neighbours | at first | after 12 rounds | the same with n0 dead |
|---|---|---|---|---|
| +1, +2 | 4 | 1.64 | 1.42 | 1.46 |
| **half there, half at +5, +7** | 8 | 1.64 | 1.19 | 1.20 |
| four different pairs | 13 | 1.64 | 1.18 | 1.20 |

Eight neighbours get nearly all there is. They cost packets, 0.8 a hop for 0.6. CPU per hop moved both ways within the noise: 113 µs for 121 on
two cores, 119 for 120 on all, 100 for 93 with small agents. And more pairs of nodes now share a group, so two failures at once are likelier to stop
some places, though fewer of them. Steps of +5, +10 did as well, but with 16 nodes are exactly the keepers'. Existing clusters keep their map.

## When to move

1. *On any clear difference.* When the whole cluster surged or stalled, nodes saw it at different moments, and 30 leads moved each second.
   Now a reason must last: three rounds of 250 ms to shed, eight to go home.
2. *On load alone* (1e4c1f4). Four of the membership tests failed: their 40 agents tour for ever, and leaders never went home.
   The tests were right. Those nodes were keeping up, so the moves bought nothing. No threshold of counted work can tell that on every machine.
3. **On load, where agents also queue.** A queue vanishes once it is relieved, so by itself it would send the places straight back.
   So a node remembers the load at which it shed, and takes its places back only up to two thirds of that.

## Figures

| | ring, no balancing | now |
|---|---|---|
| 4 KiB: busiest over mean | 1.55 | 1.10 to 1.13 |
| 4 KiB, hops/s | 150,352 | 147,996 |
| 256 bytes, hops/s | 180,921 | 195,671 |
| 4 KiB with a hub that gets a third, hops/s | 52,304 | 70,173 |

In the 4 KiB run 43 leads moved in the second in which shedding began, 12 in the next, and then 1 to 7 a second. So it settles, but is not
perfectly still. With 256 bytes, one later second had 20.

I expected the plain night to gain, and it did not. By then a hop had become much cheaper, and both runs wrote 1.8 GB/s, which is near what
this disk takes. That is the likely limit, though I did not prove it. Balancing pays where a thread is the limit. A hub's node sheds
half or more of its other places, and the hub itself remains the limit: one place is one thread.

## What a transfer costs

The old leader drops the offers that it had queued. Their senders used to find out from their next offer, or after 500 ms. Now it tells
every node that it has lately heard from, and so does the new leader. At a paced 40,000 hops/s, a second in which 45 leads moved had a longest
hop of 18 ms, like the second before. In another run it was 47 ms for 49 moves, against 17 and 26 on either side.

Each such piece of news still makes a node look through the unanswered offers of every place that it leads. I did not profile that, since
those figures include it. It grows with the square of the places to a node when a node dies. A long step that is running is lost with the
lead, and runs again.
