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
