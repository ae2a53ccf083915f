# 1130. A beat for packets and syncs

## The problem

In the full night, *rounds* took 236 µs a hop: the transport, the node's thread, the log and HTTP. The machines' tunnels and kernels took 185 more. The goal was half of that.
A node made 1,400 to 2,300 rounds a second, and each could end with a sync and with two packets for each peer. Its commits took 15 to 20 ms anyway.

**The goal is missed.** We saved a seventh to a quarter of the nodes' part, and a quarter to a third of the rest.

## Method

These are windows of 70 s in a real night with 100 million rows, on four borrowed machines of 8 cores, built with the profile `quick`.
Whole windows differed by 10%, because the hosts withheld cores. So one binary changed its switches every 1.5 s by the wall clock, on all nodes at once, in a shuffled order.
Each row is the mean of 8 or 9 such turns, and **only rows of one window can be compared.** The code that we kept is the same rule without the switches, and was not itself timed there.

*Ours* is the CPU of the node's, the network's and the log's threads. *Outside* is all that the machines did outside the nodes. Both are in µs a hop.
Clerks' times are taken at the node, over all depots, and a p99 is the mean of the turns' p99s. A rate's standard error is 300 to 1,700, so the rates show little, and their noise is in the figures for a hop too.
For a second, our threads went only from 1.22 cores a node to 1.14 in the best row, while its rate was 9% higher.

## The options

Every row but *before* has the two changes of [1131](1131-fewer-packets-and-hand-overs.md). Those with another pace also delayed TCP's acknowledgements, which did nothing by itself.

| window | | packets | syncs | ours | outside | hops/s | reads: median, p99, ms | writes |
|--:|---|--:|--:|--:|--:|--:|---|---|
| 1 | before | 1.11 | 0.24 | 306 | 248 | 15,500 | 7.3, 30 | 17.5, 86 |
| | the same pace | 0.74 | 0.20 | 265 | 207 | 17,900 | 7.8, 28 | 18.2, 89 |
| | rounds of 1 ms | 0.50 | 0.14 | 255 | 178 | 17,600 | 8.9, 30 | 20.8, 81 |
| | rounds of 0.5 ms, and 1.9 ms between packets and between syncs | 0.30 | 0.08 | 237 | 161 | 18,700 | 8.8, 24 | 18.9, 85 |
| 2 | before | 0.72 | 0.15 | 235 | 177 | 20,800 | 9.6, 28 | 24.4, 81 |
| | rounds of 0.5 ms, even with work due | 0.50 | 0.14 | 219 | 152 | 22,100 | 10.0, 30 | 24.3, 78 |
| | that, and 1.9 ms between syncs | 0.52 | 0.07 | 214 | 156 | 21,600 | 9.6, 29 | 23.7, 78 |
| | rounds of 1 ms, and 1.9 ms between both | 0.24 | 0.07 | 210 | 142 | 21,200 | 12.6, 31 | 29.0, 72 |
| | **rounds of 0.5 ms, and a beat of 2 ms** | 0.27 | 0.08 | **201** | **135** | 22,600 | 10.1, 24 | 23.9, 69 |
| 3 | before | 1.10 | 0.25 | 302 | 241 | 16,200 | 7.5, 30 | 19.5, 81 |
| | rounds of 1 ms | 0.52 | 0.15 | 263 | 191 | 17,200 | 8.7, 32 | 22.1, 93 |
| | rounds of 1.5 ms | 0.38 | 0.10 | 225 | 161 | 19,200 | 10.1, 29 | 25.5, 107 |
| | rounds of 0.25 ms, 0.9 ms between packets and 1.4 between syncs | 0.57 | 0.12 | 273 | 194 | 16,600 | 7.3, 26 | 18.7, 73 |

Longer rounds, which we shipped first, delay every step inside the node too: clerks' medians rose, and so did the idle time. Gaps save as much or more without that.
Gaps of 3.9 ms, in a whole window, took these parts from 0.71 of the workers' CPU to 0.55, but had the worst p99 for writes, 205 ms at the client.

## What we chose

A node keeps a beat while it is busy, has under four peers that send, and its commits take 10 ms or more. A beat adds about 3 ms to a commit at most, so it cannot keep itself going.
A lone agent, and a cluster whose commits are quick, wait no longer than before. Nodes with many peers already had rounds of a fifth of a commit, and are unchanged.
A busy cluster whose commits are slow only because of its disks now pays for the beat with idle cores beside it. We did not measure that.

The beat follows the wall clock, so that the peers' packets arrive together. **That part is unproven:** we found afterwards that those machines' clocks differed by tens of milliseconds.
What the measured row had was the order within one node: a write 0.7 ms after the packets, which leaves 1.3 ms for the sync.

**Loopback shows none of this.** With three nodes on 8 cores, one night each made 9,500 and 7,400 hops/s before, 9,400 with the gaps, and 8,900 with rounds of 2 ms.

## What it costs elsewhere

These compare the code that we kept, with [1131](1131-fewer-packets-and-hand-overs.md) and [1132](1132-a-near-peer-that-seemed-far.md), against the code before. They ran in turn on loopback, on 8 cores of a machine whose load was 80 to 150, so they can show only large differences. No night had a violation.

| | before | after |
|---|---|---|
| a lone agent's hop, median, ms | 4.4 · 3.8 · 3.6 · 3.6 · 2.8 | 10.1 · 3.5 · 2.9 · 4.2 · 3.4 |
| the plain night, hops/s | 11,200 · 15,400 · 16,900 | 14,100 · 15,100 · 14,900 |
| `--shape records` | 9,600 | 8,900 |
| 16 nodes | 14,800 | 20,000 |
| money visits on 4 nodes, with a kill every 8 s | 5,750 · 5,970 | 6,250 · 5,940 |
| its p99 at the busiest depot, of reads; of writes, ms | 102 · 105; 110 · 141 | 86 · 91; 87 · 105 |

**Unexplained:** an earlier and longer night with such kills, after the changes, made only 1,230 hops/s and had a hop of 27 s. The machine was at its busiest then, and that night has no control.
Two more of that length made 5,780 and 3,910, and one before the changes 4,390. Their longest hops took 0.8, 1.9 and 1.0 s, and their reads had a p99 of 222, 277 and 176 ms. Nothing ran on one machine of 32 cores.

## Where a commit's time goes

We timed the stages in two more windows, with the old pace. These are means, in ms.

| waiting for the network's thread | encoding and sending | waiting for the node's thread | a round | a write, until the node knows of its sync | a batch of replicas: waiting, running |
|---|---|---|---|---|---|
| 0.4 | 0.2 | 1.3 | 0.4 | 2.0 to 2.2 | 0.3, 0.9 |

With a round trip of 2 to 4 ms, that explains about 11 of a commit's 18 to 22 ms. No stage stands out, and each has a p99 of about ten times its mean.
**A wrong guess:** we expected lanes to stall while they ask again for a delta's original. That happened 1 to 3 times a second at a node, and keeping originals four times as long changed nothing.

## What stands in the way

| µs a hop, at 21,000 hops/s | | |
|---|--:|---|
| HTTP | 40 | About 135 µs for each of 6,000 requests a second, and perhaps as much again in the tunnels. No function of ours has 2% of it. It halves when the rate doubles |
| Comparing, copying and hashing images | 45 | Four comparisons, three copies and two checksums of 13 KB on average, mostly of cold memory. Only [luggage](900-luggage.md) would delete them |
| 9 KB on the wire | | In a sample on loopback, two thirds were rows and changed parts of images, a fifth were originals, and the rest were packets' heads. The best of those shrink only by half under zlib, so we did not try compression |
| Encoding and decoding packets | 10 | |

The night's own client is not in the way. At 21,000 hops/s it used 0.75 of its 4 cores, most of that for the clerks, and its machine had over 2 idle.
It has not been run at 40,000 with money visits. Launching and checking took about a quarter of its time on loopback, so we estimate one core.
