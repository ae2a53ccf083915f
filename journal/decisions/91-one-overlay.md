# 91. One overlay in place of relays and detours

**The problem.** [Relays](45-relays.md) and [detours](56-detours.md) both sent items by way of other nodes. Each had its own kind of item, its own ping, its own return path
and its own list of fallbacks, in 1,164 lines together, and they got in each other's way. Relayed items did not carry their sender's map version, so an edit of the map could not be relayed.
It took no detour either, because the ping that tests the usual path *was* relayed, and was answered. A node that was cut off from the metadata group's leader could not edit the map.

## The design

Every indirect item now carries its whole path and its sender's map version (`node/src/net/overlay/`). A relay is just the usual path of a small item in a large cluster. There is one kind of ping, and one
search, which tries the usual path, then the other relay, and then the neighbours of both ends. Three mechanisms were deleted.

- **Checks of relays.** Packets with routed items carry timestamps, as in TCP. An answer returns through its question's relay, so using a relay times it. Only a relay that is being avoided is pinged.
- **Hedged requests.** The node kept a copy of each offer, to send through the other relay. Now it only counts the answers that it awaits. If the other relay answers a ping first, the places retry at once.
  That costs one more round trip after a failure, but it also covers a failure of the second link, and questions that are not offers.
- **Verdicts that wait to share a packet.** They saved 2.4% of the packets among 1,000 nodes, and needed timers, a notion of urgency, and a field in every verdict to correct the hop's time.

The old design is in the parent of `cb933ed`. These figures are from the simulator, with one seed each.

| | before | after |
|---|--:|--:|
| lines, without tests (and 55 more for `Path` in `packet.rs`) | 1,164 | 880 |
| 1,000 nodes: items a hop, without second links (6.19 at 16 nodes) | 6.33 | 6.19 |
| 1,000 nodes: packets a hop | 8.12 | 8.32 |
| 150 nodes in three regions, one link 40 ms slower: p99 near, far | 44.5, 69.7 ms | 44.6, 69.6 ms |
| 64 nodes, one loses power: the slowest hop that avoids it | 88 ms | 88 to 130 ms, in two builds |
| 64 nodes, one is killed: the slowest hop to or from its place | 132 ms | 124 ms |
| 600 nodes, four half cut off: the slowest hop, and the slowest launch | 1.1 s, 4.4 s | 1.1 s, 3.3 s |

The direct path became cheaper too. An item's size is estimated from its payload instead of by serializing it, peers are found by index instead of in trees, and items are put straight into their packets.
We did not measure that by itself.

## What we did not build

- **A search for each lane** would have been simpler than one search that tracks its silent lanes. But by our count a dead node would have cost about twice as many pings.
- **Letting the times of relays expire** would have saved even the pings of avoided relays. But a dead relay would then have been tried again every few seconds, each time with a real request.

## What went wrong

A destination has one timer, for awaiting answers or for a search. At first a retry began no search while answers were awaited, on the grounds that a late answer would begin one anyway. But when only the direct link
is cut, a large agent's retry also asks who leads, through a relay. That question was answered in time, so the bulk lane was never tested. The tests passed with one hop of 2.1 s, which we blamed on the pause between
searches. They failed only after an unrelated change of timing, with an agent that had not arrived by the end of the trial. A retry now always begins a search.
