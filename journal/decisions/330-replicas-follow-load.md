# Replicas follow the load

## The problem

On 128 small machines, Zipf routes made 43,600 hops/s and uniform ones 336,000 ([journal 144](144-measurements-before-the-first-release.md)). Replicas are dealt round a ring, so the busiest depots
are each other's followers, and leadership can move only among a place's three nodes. Nothing knew how many cores a node has, so a larger machine had to be placed by hand.

| option | |
|---|---|
| Each busy node picks a new node for a replica | It knows only its neighbours' loads, and they are busy for the same reason. Not built. |
| Put loads in the map, and deal all replicas again | Every change of load would be a new map for every node, and would copy places that are well placed. Not built. |
| **The coordinator surveys when a node has queued for 10 s, and moves slots off the busiest hosts** | It uses the moves that `node add` makes, so it adds nothing to the safety argument. |

It counts by host, so that sixteen processes on one machine copy nothing for no gain. The balancer now also weighs each neighbour by its cores. Otherwise a large node would hand its places back to small ones.

## Questions for separate machines

Processes on one machine share its cores, so they cannot show these:

1. Does spreading raise the rate of Zipf routes, and does it end? What do 160 cores carry? That takes twenty machines of eight cores.
2. Do 1,000 nodes hold 40,000 hops/s of the mix through power cuts? The same machines can run fifty nodes each.
3. In the first trial the busiest depot took only 7,000 visits a second, with no thread full. Is its link the limit, or its changing leader?

## What they showed

These are single runs of 4 KiB agents on twenty machines of eight cores, built with the profile `quick`. None had a violation. The last row had other machines, and cheaper followers too.

| | thousands of hops/s, by 5 s | in all |
|---|---|--:|
| no spreading | 93 93 91 97 107 103 103 | 90,600 |
| spreading | 103 105 120 70 70 74 75 76 77 75 | 81,300 |
| and a node keeps the place that is most of its load | 143 148 181 201 181 239 206 222 215 138 151 | 176,900 |

**Spreading alone made it worse.** We took the cause to be this: the busiest depot's node commits slowly, so its slow score grows until it sheds that very depot. The next leader then does the same, and each change has thousands of agents offered again.
Nodes gained leaderships up to 23 times in 90 s. With the rule in the last row it was at most 11 times in 50 s, and the rate rose by half once the replicas had moved. It fell again near the end, when the depot was no longer at its preferred leader.

**A wrong guess:** `top` showed the main thread at 99% on every machine, so we suspected the network's runtime. That line is the whole process, capped. No thread was over 45%.

**The links are the limit.** One connection between these machines carried 72 to 231 MB/s. The busiest depot sends each agent to its partner on one connection, which at 220,000 hops/s is about 90 MB/s. At 400,000 it would be 160.

With fifty nodes on each machine, the mix reached only 29,000 hops/s of 40,000, and then fell to 6,000 with hops of up to 40 s. A hop took 7.6 packets, and the busiest machine's tunnel had 83% of a core.
