# 46. Six hundred processes on one machine

**The problem.** A node for each depot must be cheap to start, to leave idle and to restart, and nothing may fall on one node in proportion to the
size of the cluster. We wrote `benches/crowd.py` first, and ran it on the code as it stood. [The figures](144-measurements-before-the-first-release.md#600-processes-on-one-machine)
are with the others. Starting, failover and the commands were within their goals already. Idling was not: after a night it took 2.13 cores, and 72 MB at the worst node.

## An idle node's cost is its wake-ups

A node has four neighbours and pings each every 150 ms. Its own thread woke 30 times a second, and the network's 32. The profile was flat, as it
is for code that always runs cold. Three clusters of 100 nodes ran side by side on a crowded machine, so that all had the same noise:

| | cores, in three samples |
|---|---|
| as it stood | 0.26 · 0.27 · 0.25 |
| a ping that repeats the last does not wake the node's thread, `3375f15` | 0.24 · 0.24 · 0.25 |
| **and ticks drift into step by the wall clock**, `b32aaf0` | 0.17 · 0.17 · 0.17 |

I expected the first to save a quarter, since it takes that thread from 30 wake-ups to 7. It saved a sixteenth. The second gave the gain: a node's pings now
leave and arrive together, presumably while its caches are still warm. A tick is only ever shortened by a sixteenth, so a wrong or jumping clock can
bring a verdict of death forward by 40 ms at most, and clocks that disagree merely lose the saving. The price is that all nodes ping in the same few milliseconds.

Pinging less often was the obvious cure, and was not built: it either slows failover or leaves less margin for a stall.

## Work that fell on one node

These were found by reading. None was timed by itself.

- The keeper's leader told every node of a new map, and each then fetched it from there: bytes that grow with the square of the size. It now goes down a
  tree with 16 branches (`node/rumour.rs`). Neighbours tell each other as before, which covers a dead branch.
  That failed for an idle region with no keeper, which has no neighbour outside itself: one of its nodes now calls on a keeper about every two seconds.
- While seats moved, the steward asked every node for a report ten times a second. It now asks for 640 a second at most. With 600 nodes each step of
  a move therefore takes up to a second.
- A recovering node called on a new stranger every 300 ms in search of a newer map, and each call was a handshake. The pause now grows with the cluster, to 4.8 s.

`status`, `forget` and `table create` still go from one gateway to every node or place, once. That is the size of their answer, or of their work.

## Memory

The worst node, which hosts the busiest depots, had 72 MB half a minute after a night, and 49 MB once relays had bounded its connections. Free blocks were given back only
after a node had been *busy*, at 4 MiB logged a second, and one node among 600 seldom is. Now any 256 KiB of logging starts the same series of trims. With that, and the
log's hints dropped when it shrinks (`e982bae`), the same night left 36 MB. We did not measure the two apart. A night three times as long left 44 MB at one node.

## The simulator at 1,000 nodes

`waypoint-sim crowd` gives every node one place and the same load, and counts what the network carries. The checks after each turn look at every place, so it runs
without them. An idle node sends the same at any size, before and after work. So does a hop, over direct connections. A profile at 1,000 nodes showed no loop over nodes or places.

[Relays](45-relays.md) add to that: the offer and the verdict cross twice, and a relay is checked after every six uses at most. So with the default settings a hop is **not** as cheap
at 1,000 nodes as at 16. The excess has a fixed bound, and the test holds it to that.

The first run seemed to show a hop growing from 8.9 items to 10.9 without any relay. The agents stopped by the wall clock, the simulated clocks disagree, and
an agent that met more of them stopped sooner. Fewer hops then bore the same heartbeats. They now count hops instead.
