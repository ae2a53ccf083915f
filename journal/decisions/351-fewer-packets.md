# 351. Fewer packets, and why a hop still costs what it did

## The problem

The goal was half the CPU of `f37bc3b1` for a plain hop, and twice the rate. We profiled `264e7902` with call graphs, on 8 cores of a busy machine, once for each night.

| share of the nodes' CPU, % | 3 nodes | 16 nodes | 3 nodes, `--talk` |
|---|--:|--:|--:|
| replicas, with their steps, and the node's thread | 66 | 58 | 79 |
| the network, with HTTP | 14 | 27 | 8 |
| the log | 15 | 13 | 9 |
| flushes and compaction | 5 | 1 | 4 |

On three nodes the largest parts are the step (14%), applying records at followers (7), deduplication (7), and applying them again at the leader (5). Copies take 8% and the allocator 8%, but no caller of either has 1%.
**We found no large cost that one change would remove.** The only one that grows with the cluster is packets.

## What was built

1. **A verdict that nobody awaits shares the next packet to its node.** It waits until 15 ms after the last packet at most, so on a quiet link it leaves at once. It may now also share the normal lane's packet to a node that is no neighbour.
2. **A node defers such verdicts ([250](250-routine-changes.md)) whenever they come within 5 ms of each other.** A small node seldom had enough replicas waiting to count as busy.
3. **Lazy followers' ticks, and the runs of followers on standby, fall on common moments.**

These are nights of 3 s with 600 places and 4 KiB, on 32 idle cores, built with the profile `quick`. One binary (`f3908287`) ran the variants in turn, three times. None had a violation.

| | | CPU a hop, µs | packets a hop | p99, ms, or thousands of hops/s |
|---|---|---|---|---|
| 16 nodes at 40,000 hops/s | before | 479 · 497 · 485 | 2.47 · 2.59 · 2.65 | 60 · 37 · 24 ms |
| | with 1 | 480 · 472 · 469 | 2.11 · 2.08 · 2.13 | 45 · 32 · 33 ms |
| | and 2 | 468 · 466 · 475 | 2.05 · 2.09 · 2.12 | 68 · 33 · 25 ms |
| | **and 3** | 452 · 455 · 467 | 1.97 · 2.04 · 2.02 | 44 · 40 · 34 ms |
| 16 nodes flat out | before | 240 · 237 · 245 | 0.78 · 0.81 · 0.79 | 86 · 86 · 80 |
| | **all** | 262 · 235 · 236 | 0.66 · 0.63 · 0.64 | 78 · 82 · 82 |
| 3 nodes at 40,000 hops/s | before | 328 · 326 · 333 | 0.64 · 0.64 · 0.60 | 13 · 13 · 12 ms |
| | **all** | 324 · 329 · 329 | 0.59 · 0.57 · 0.58 | 12 · 12 · 14 ms |
| 3 nodes flat out | **all** | 219 · 234 · 223 | 0.09 · 0.09 · 0.08 | 107 · 89 · 100 |
| two cores, 60 places | **all** | 147 · 137 · 140 | 0.17 · 0.15 · 0.12 | 11.7 · 12.4 · 12.6 |

So sixteen nodes send a fifth fewer packets, and below saturation use 6% less CPU. The second change alone is within the noise, and three nodes gain nothing.
Flat out, the median rate of sixteen nodes was 5% lower, with ranges that overlap. Sources count agents as under way for longer, so that may be real. We kept the changes because packets were the limit on separate machines ([330](330-replicas-follow-load.md)).

In `waypoint-sim crowd --agents-per-node 100`, the first two changes took a hop from 4.41 packets to 3.85 on 3 nodes, from 5.17 to 4.61 on 16, and from 6.61 to 5.22 on 64, which use relays.
With nine hops a second at each node they save nothing. Wire bytes are unchanged: an image still crosses twice.

## Against the release

**The goal is missed, and on three nodes a hop is dearer than at `f37bc3b1`.** The two commits ran in turn three times, for 3 s a night, on 32 cores, without link-time optimisation. None had a violation.
The machine's host was busy during the first two pairs, so the third is the best guide. Nights have three nodes, 600 places and 4 KiB unless the row says otherwise.

| | `f37bc3b1`, thousands of hops/s | `fb354fa9` | `f37bc3b1`, µs a hop | `fb354fa9` |
|---|---|---|---|---|
| plain | 87 · 112 · 118 | 90 · 89 · 103 | 240 · 200 · 191 | 248 · 243 · 222 |
| 16 nodes | 65 · 68 · 86 | 69 · 75 · 83 | 284 · 271 · 236 | 268 · 259 · 242 |
| the mix | 70 · 71 · 87 | 45 · 60 · 75 | 307 · 308 · 265 | 420 · 358 · 313 |
| `--talk` | 33 · 38 · 40 | 30 · 27 · 36 | 628 · 586 · 567 | 697 · 754 · 634 |
| `--hub 0.33` | 46 · 54 · 52 | 37 · 42 · 47 | 274 · 238 · 240 | 326 · 293 · 260 |
| two cores, 60 places | 15.5 · 14.5 · 16.2 | 9.8 · 10.3 · 15.9 | 105 · 113 · 108 | 171 · 169 · 110 |

We had believed that the release took about 240 µs on this machine, and so that we were slightly ahead. It did so only in the first run. We cannot explain the two slow runs on two cores.

## What lost

| option | result |
|---|---|
| Prefetching a replica, its leader and its inputs before it runs (`35de4af3`) | We expected most from this, because a replica is 11 KB and cold. With the variant drawn for each batch within one night, runs were 1 to 8% shorter, and typically 3%. That is under 2% of a hop, and needs `unsafe`. |
| Larger slabs in `jemalloc` | The allocator fell from 7.5 and 7.8% of a profile to 6.3 and 6.2, with no visible change in the total. |
| Larger thread caches | 7.3% twice. |
| Huge pages | The allocator fell by a point, and the kernel rose by three. |
| Optimising from a profile | Not tried. The profile would be one of the night, and stale after any change. |

## Distance, as the kernel sees it

A node timed `connect()` to tell whether a peer is distant. In a cluster of 1,000 nodes, on hosts that were short of CPU, that exceeded 5 ms, so near peers were sent compressed and chunked packets. It now asks the kernel for the handshake's round trip.
That takes one `unsafe` call. We did not repeat the run on such hosts.

## Overload in a large cluster

Sixty-four nodes on three cores of a busy machine were offered ten times what they could carry, for 10 s. Hops took up to 24 s, and every answer was right. The rate fell from 4,500 hops/s to 2,000, but the machine's other load doubled meanwhile,
and a hop cost no more CPU than with 1,000 agents in flight. So this did not reproduce the collapse of [330](330-replicas-follow-load.md).

It does show why hops get so slow. Each node limits the agents under way at its own places. Those that wait for one busy place are spread over all the nodes, so in a large cluster few nodes come near their limit.
A limit that follows the delay of verdicts would have to tell queues from slow links and failovers ([88](88-one-admission-control.md)). We did not build one.
