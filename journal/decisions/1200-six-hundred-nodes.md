# 1200. Six hundred nodes

## The question

**Do 600 nodes, one for each depot, hold 40,000 hops/s of the mix for ten minutes, through power cuts, the loss of a zone and a batch whose launches all fail, with no operator and no node killed for memory?**

The brief has up to 1,000 small machines. This release has run on no more than 64 nodes, and zones, registries and hints of cancellations are all newer than [the last run of that size](421-scale.md).
One machine cannot answer: 600 nodes of 1 GiB do not fit in it, they would share one disk and 32 cores, and it cannot lose power in part.
So we borrow 60 machines of four cores in three zones, and one for the clients. The first six nodes have a machine each, the others are eleven to a machine, and each node is limited to 1 GiB.

## The answer

**At 22a3c9ae, no.** The nodes held the rate through two power cuts. Then the batch stopped the cluster for good ([EC1](../bugs/EC1-a-burst-stopped-a-large-cluster.md)).
In another run, the loss of a zone cut the rate to a quarter, and nodes were killed for memory four times ([EC2](../bugs/EC2-arriving-agents-killed-a-depots-nodes.md)). Neither night was seen to its end, so their answers were not checked.

**With both fixed, the night needs no operator, no node is killed for memory, and every answer is right. But it makes 36,339 hops/s, and not 40,000.**
It held the rate through the first cuts and the failing batch. It made 28,600 without the zone, and never caught up afterwards ([EC3](../bugs/EC3-a-backlog-slows-the-busiest-depot.md)).

## The runs

```console
$ waypoint cluster init DIR --nodes 600 --places 600 --hosts … --zones a,b,c
$ waypoint night --cluster DIR --rate 40000 --agents 686000 --release 50000 --batch-size 100000 --clerks 1000 --errands 20
```

Machines lost power for 5 s at 40, 80, 470 and 540 s, the second of them the busiest depot's. That dropped their unsynced writes and their bookmarks. From 270 to 360 s one zone was cut off and without power.
At 130 s came 20,000 launches. Each sent three children to random depots, and then failed. Each child wrote a row, and another after a cleanup of 20 s. A checker of our own compared every report, and all 140,000 rows.

Each row is one run, built with the profile `quick`. The fixes were the first ones, without the probes for cargoes of 128 to 256 KiB. The processors were AMD EPYC, family 26. The links were tunnels, which use the machines' cores, so the figures are below what a real network would give.

| | 22a3c9ae | with the fixes |
|---|---|---|
| 45 s with no fault | 40,000 hops/s, p99 107 ms | |
| two power cuts | held | held, and the longest hop took 1.9 s |
| the failing batch | **about 100 hops/s, for good** | ended in 29 s. The night fell to 23,000 for 5 s, and caught up within 40 s |
| the same batch without failures, in a shorter night | **under 100 hops/s** | ended in 24 s. The night fell to 31,000 for 5 s |
| a zone is lost, which for 22a3c9ae was 60 s of a shorter night | **3,000 to 11,000 hops/s, and four nodes killed** | 28,600 hops/s |
| 599 agents of 4 MB go to one depot | **17 nodes killed in 90 s** | 7.7 s |

**A last run, with all the fixes, was much slower.** It had the failing batch beside a night of 60 s, on other machines. The one that we looked at was of family 25, and the code had later fixes too, so we cannot say which is the cause.
The batch took 71 s, and the night fell to 8,000 hops/s, with hops of up to 66 s. It recovered by itself, no node died, and the night's answers and the batch's reports were right. Our script ran out of time before it compared the batch's rows.

**A wrong guess:** we first blamed the hints of cancellations, which go from every home to every node. The batch without failures stopped the cluster too.

## Where the time went

This is the whole night with the fixes: 24,014,160 hops, with no violation and no failure report.

| | |
|---|---|
| **First launch to last result** | **661 s.** A hop took 1,992 µs of the nodes' CPU, 1.5 syncs, 43 KiB on disk and 49 KiB on the wire |
| **The limit** | **600 s,** which is the schedule of the launches. Unpaced, 24 million hops at the 300 µs of 16 nodes would take 30 s on 240 cores (estimate). A hop costs over six times that here, probably because a node has too few to share a packet or a sync |
| **Half, 90% and the last** | About 322, 614 and 661 s, by shares of the agents, since all machines work until the end. **Tail: 47 s** |
| **Single requests:** median, p99, longest | A small agent's hop: 24 ms, 7.8 s, 83 s. A launch: 261 ms, 106 s, 144 s. An errand: 191 ms, 38 s, 69 s |
| clerks at the busiest depot | To read: 25 ms, 888 ms, 4.5 s. To write: 112 ms, 19 s, 32 s |
| **The 240 cores while they had power, in the first 600 s:** computing | **16%,** nearly all on the nodes' own threads |
| sending | **41%:** the nodes' main and network threads 11, and the tunnels with the rest of the kernel 30. A machine sent about 30 MB/s |
| on disk | **9%:** the log and the store 4.4, and waiting for the disk 4.4 |
| waiting | **34%:** idle 28, and withheld by the hosts 6. At a paced rate that is spare time, until the backlog, when the others waited for the two busiest depots |
| **Why the last were last** | **A fault, and then waiting for others.** Launches fell behind while the zone was down, and the backlog slowed the busiest depot |
| Memory at its peak | 124 MiB at the median node, and 888 at the busiest depot's |

The tunnels take as much CPU as the nodes do, so real machines would bear a larger burst before EC1 began. But the storm of connections was the nodes' own, and the same machines bore the burst once it was gone.

## Leads that we did not follow

- Within 30 s of a night's start, the coordinator moved the followers of the two busiest depots from machines of their own to ones with eleven nodes. When the zone was lost, one of those had to lead.
- While the zone was down, each machine began over 200 connections a second, against 7. We suppose that they were to the dead nodes.
- In the storm, `status` advised `node remove --force` for nodes that were running, and only slow.
