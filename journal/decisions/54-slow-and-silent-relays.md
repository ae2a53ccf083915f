# 54. Slow relays, silent relays, and the price of having any

**The problem.** [Relays](45-relays.md) make a hop between two healthy places depend on a third node. One run by hand had shown two goals missed for that,
and nobody had stopped a relay among 600 nodes. `crates/sim/tests/relays.rs` now runs the trials of [journal 48](48-wide-area.md) at any size. Those of
600 nodes make 40,200 hops a second, with 4 KiB agents and the workload's skew, and the troubled node has the second busiest depot.

```console
$ cargo test --release -p waypoint-sim --test relays -- --include-ignored --nocapture
```

Times are in ms, before → after, from one seed. Work takes no time in the simulator, so they show waiting only. Each is of hops that avoid the troubled node.

| three regions | near p99 (46.7 allowed) | far p99 (84.2) | far p99.9 | slowest |
|---|---|---|---|---|
| 12 nodes, made to relay, 8,000 hops/s | **46.8** → 45.2 | 72.1 → 70.3 | 73.0 → 71.2 | 74 → 72 |
| the same at 1,600, one link 40 ms slower | 46.6 → 44.7 | **106.6** → 69.5 | 109.4 → 70.8 | 109 → 71 |
| 600 nodes | **just over** → 45.0 | 71.8 → 69.9 | 72.8 → 70.9 | 74 → 72 |
| one link 40 ms slower | **46.8** → 44.9 | 71.9 → 69.9 | 106.6 → 71.0 | 110 → 106 |
| one link 1 s slower | **just over** → 44.9 | 71.8 → 70.0 | 627 → 71.2 | 1,100 → 551 |
| one disk 40 ms slower | 46.6 → 44.9 | 71.6 → 70.0 | 72.7 → 71.0 | 86 → 89 |

| 600 nodes in one room | p99 | p99.9 | slowest | slowest to or from the node's own place |
|---|---|---|---|---|
| a node is killed | 3.7 → 3.8 | 5.0 → 5.0 | 10 → 11 | 136 → 135 |
| it loses power, which to others is a freeze | 4.2 → 4.0 | 2,000 → 9.7 | 2,000 → 96 | 3,400 → 675 |

With 128 real processes on one machine, paced at 8,500 hops/s, and two of them frozen in turn, the longest hop fell from 3.5 s to 0.9 s. That counts hops to the frozen nodes' own places.
There was one run of each, beside other work, with no violation and the same CPU a hop (1,390 and 1,382 µs). The p99 was 4.3 ms before and 10.8 after; we have not shown that this is noise.

## What changed

**A relay is judged against its own region.** Between regions one relay is near and the other far, so a near one that was 40 ms slow still beat its rival's
70. Now what counts is how far each is behind the median of this node's relays in that region. That alone left the dozen at 107 ms: the slow node was the only
one of its region that had been timed, and so was the median. Between regions, the second relay is therefore timed once too.

**A detour names the relay that failed.** We had written that a frozen relay costs half a second. It cost two: a retry took "the worse of the two", and
once a check had gone unanswered, that was the frozen one.

**A sender keeps a spare of each offer** (`mesh/spares.rs`). If the verdict is late it checks the relay, and if the check is late too it uses the other.

- *Sending again whenever a verdict is late* is simpler and 20 ms quicker, and was not built. Verdicts are late when a hub is busy, and it would double just that hub's offers.
- *An acknowledgement from the relay* would be quicker still, and was not built: it is one more message for every hop.
- "Late" adapts, between 65 and 400 ms, so that about one verdict in 33 is. On a calm network all this costs 0.02 items a hop.

**A wide area's records follow 3 ms apart, not 5.** A relayed near hop cannot take less than 41.1 ms, which leaves 5.6 for waiting. The margin is still thin,
and a real network would probably use it up. Clusters without regions are unchanged.

**Left over.** A node learns of a bad relay only by using it, so the first hops that it sends there are still slowed. We did not trace the one of 551 ms. Commands, and the answer that
asks for a large agent, have no spares. A place whose own leader falls silent still stops for 0.7 s, and a node that has not heard of its new leader loses half a second once.
If that place takes 7% of all hops, we reckon that a run must last 7 s for its p99 to be under 250 ms.

## Messages per hop are still not the same

At 1,000 nodes a hop takes 8.21 items against 6.19 at 16, which is 33% more. Of the excess, 1.88 are second legs and 0.14 are checks.

With uniform routes, a node that keeps *d* connections can reach only *d* of the others in one leg. So with the bound of 160, at least 84% of offers and of verdicts
cross twice, whatever the design: 1.68 items, or **27% more at the very best**. The only other way is to dial for each hop, which took three handshakes a hop (journal 45).

- **Direct links for heavy pairs** do nothing for uniform routes. With the workload's skew, joining the busiest 100 of 1,000 depots to each other would carry 28% of hops, by
  calculation, and save about half an item. But it gives the nodes that are already the limit 100 more peers each, and packets of one item. Not built. A pair that sends 1 MiB a second goes direct already.
- **Verdicts that ride longer** save packets, not items. A link carries about two items a second, so a verdict must wait long for company:

| a verdict may wait, at each of two nodes | 0 | 25 ms (kept) | 100 ms | 200 ms | 16 nodes |
|---|---|---|---|---|---|
| packets a hop | 8.37 | 8.13 | 7.65 | 7.41 | 6.38 |
| items a hop, second legs included | 8.18 | 8.21 | 8.22 | 8.47 | 6.19 |

Waiting 100 ms saves 6% of the packets. It would also keep each hop in doubt up to 150 ms longer, and put off the spare until 215 ms, which is most of the 250 that a hop may take. So it stays.
