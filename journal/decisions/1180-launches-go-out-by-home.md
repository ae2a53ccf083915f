# 1180. Launches go out by home

## The problem

Tiny launches on 5 nodes and 600 places cost about 170 µs each in 0.3, and about 285 µs before this change.

Most of the difference came with [panels](930-an-offline-place-holds-up-only-its-own-work.md). A batch has six registries where it had 600 registrars, and the client had one request of 2,048 launches in flight to each. So a home got three launches at a time. The profile's costs for each record (`Replica::advance`, the log's index, writes to the disk) were 2.4 to 5 times as high. The records themselves were not counted. With the input sorted by place in runs of 36,000, the same binary took 202 and 246 µs, against 336.

## Options

Each run is 200,000 launches on 8 cores of a machine whose other cores were busy. Runs of one binary differ by up to 15%.

| option | launches/s | µs of the nodes' CPU | verdict |
|---|---|---|---|
| 0.3 | 31,300 to 38,400 | 162 to 183 | |
| Before | 15,900 to 18,000 | 279 to 290 | |
| A map's overlay is rebased in one pass, and its entries keep their sizes. | 18,200 | 252 | Chosen. One run. |
| That, and what the registries cannot take yet waits by home. | 22,800 | 174 | Chosen. One run. Without the row above: 22,600 and 195 µs. |
| **Those, and a queue sends its next request before the last has ended.** | **27,400 and 28,500** | **178 and 182** | Chosen. This binary also has the node sort each request. |

These were later batches on one cluster, where the old client had 12,000 to 12,800 a second at 286 to 333 µs:

| option | launches/s | µs | verdict |
|---|---|---|---|
| Waiting by home | 16,800 | 242 | |
| The same with a window of 65,536 | 14,900 to 16,800 | 222 to 228 | Too little for twice the memory. |
| The same with half as many in flight | 15,400 | 202 | The nodes idle more. |
| The same with twice as many in flight | 9,900 (while profiled) and 15,200 | 302 and 229 | No gain. |
| Every launch goes by its home's queue and node. | 14,200 to 15,400 | 263 to 275 | Commands are forwarded, and the runs are short. |
| Requests of 8,192 | 12,900 | 334 | No gain. |

A run has at most 128 launches, so that a cluster with few places keeps them all busy. A launch waits by home only while the registrars are full, so a lone launch is not delayed.

## Other ways in

One run each, as the second batch on a cluster, in launches/s and µs:

| | 0.3 | before | after |
|---|---|---|---|
| The command, with two labels | | 15,100, 332 | 24,900, 203 |
| Python, whose waiting launches now leave in runs | 17,800, 250 | 14,000, 311 | 16,100, 223 |
| HTTP, eight requests of 4,096 at a time, which the node now sorts by home | 28,300, 190 | 16,400, 290 | 20,500, 247 |

With 2,000,000 launches on a new cluster, the command made 19,700 a second at 216 µs, and 0.3 made 17,700 at 300 µs. That is one run each.

## What stands in the way

With 200,000 launches, the rate is still about a fifth below that of 0.3, at nearly the same cost. A panel's six registries are on three nodes, whose threads then have 7.5 to 8.6 s of work where the other two have 5.6 to 6.2. In 0.3 all five had 6.5. To spread a panel over more nodes would let more failures stop a batch.

About a quarter of the time goes to lookups and insertions in the maps of claims, outcomes and their copies, in four states for each place. Lookups in the store for ids that are new are 4%. A witness could skip one of those, but replicas of different releases might then disagree on their sums.
