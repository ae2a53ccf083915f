# 50. What separate machines showed that one did not

[The performance notes](144-measurements-before-the-first-release.md#on-separate-machines) describe the machines, and have the results. Each figure here is one run.

## One slow machine set the pace

To find the fewest cores for the full night, we ran the mix flat out. Eight machines of two cores did 33,800 hops/s. Six of four cores, so half as
many cores again, did 14,200, with a median hop of 17 ms and a 99th percentile of 1,400. No CPU was full.

**A wrong guess:** that larger machines, with time to spare, made too many small packets. Forcing rounds of 0, 1.5, 4 and 8 ms gave 11,400, 12,100, 9,700 and 17,700 hops/s, and
the tail stayed long. A plain test of the links then showed that one machine sent 147 MB/s in all, where the others sent 240 to 460. It was also losing a fifth of its time to
another tenant. The [balancer](40-balance.md) counts work and took all nodes to be equally fast, so it kept that machine's share as large as any.

| option | |
|---|---|
| Time the node's thread instead of counting | The thread was not the limit, and a slow link or disk would not show. Not built. |
| Let the operator give each node a weight | Nobody knew that this machine was slow, and tomorrow it may be another. Not built. |
| **Weigh the count by a handicap that grows while the node's commits take twice its neighbours'** | One signal covers disk, link and CPU, and the rules for shedding and returning stay as they are. |

| the same six machines, one run after the other | places led by each | hops/s | p99 |
|---|---|--:|--:|
| counting | 85, 99, 109, 101, 102, 104 | 14,157 | 1,147 ms |
| with the handicap | 134, 148, 171, 61, 55, 31 | 27,214 | 233 ms |

The slow machine is the last. The handicap fades, so it is tried with more every so often, and the rate dips when it is. Fourteen machines of two cores were still the
better buy, and ran the night.

## Packets are the cost of scale

From 8 machines to 32, the node's own CPU rose by only a sixth a hop, but packets tripled, and the rate a machine fell by a third. A round ends in a packet to each peer, so only longer
rounds fill them. Two things kept rounds short. The pause of 1.5 ms was fixed, though commits there took tens of milliseconds. And it ended at the node's next timer, of which a busy node has one for
nearly every millisecond.

A busy round now lasts a fifth of the time that the node's commits take, from 1.5 to 8 ms, and timers wait for it. We meant to compare the two on 128 machines, and could not get them in time. On one machine,
with 16 nodes, alternately and with a noisy host in the first two runs:

| µs of CPU a hop | before (`aec4a37`) | timers wait, rounds of 1.5 ms | and rounds lengthen |
|---|---|---|---|
| 4 KiB | 238 · 173 · 159 | 173 · 153 · 158 | 154 · 147 · 129 |
| mix | 252 · 264 · 271 | 283 · 232 · 252 | 218 · 209 · 209 |
| p99 in ms at a paced 40,000 | 19.5 · 18.8 · 15.1 | 17.2 · 13.8 · 12.2 | 16.0 · 11.7 · 10.6 |

The first column also lacks the other changes for many machines. We expected to pay for this in latency, and did not: fewer syncs left the shared disk quicker, we suppose.

## Left

- The first run on 128 machines gave only 217,000 hops/s, with the night's default of 16,384 agents in flight. That window, and not the cluster, was probably the limit: give `--in-flight` on large clusters.
- Replicas go to the next nodes in the ring, and the night's busiest depots are numbered first, so they are each other's partners. We did not try scattering them.
- Connections run one way, so TCP's acknowledgements never ride on data.
