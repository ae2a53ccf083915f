# 471. What a commit waits for

## The problem

A clerk's write needs one commit, and an errand eight. Beside a night their goals are a p99 of 50 and 100 ms. **Both are still missed.** We timed each stage in the nights of [470](470-reads-at-the-node.md).

| at the node where it was slowest, ms | mean | p99 |
|---|--:|--:|
| a commit | 18 | 50 |
| a packet with appends, from round to round | 4.0 | 21 |
| a batch of writes, until the node knows that it is synced | 3.6 | 18 |
| a packet with acknowledgements | 1.9 | 7 |
| a batch of replicas | 0.8 | 8 |
| a client's write that waits for a step's lock | 3.8 | 14 |
| a step that waits for a worker | 11 | 62 |

Only the last is a queue in which owners could take turns, and they do. The others are shared by design, and each is long because threads wait for cores. At half the night's rate, writes had a p99 of 25 ms and errands 101.

## What was kept

**A busy node's thread runs no replica.** It used to run any batch of under 12 inputs itself. That was 36% of its time in one profile, and one input may mean a read of the store.

**A request passes one router, not three.** In that profile the layers around the handler took over a quarter of HTTP's CPU. We did not time the change, and expect under 1% of a night.

## What lost

Single nights suggested that fewer workers would cost little. Times are the median and p99, in ms.

| `75998d2d` | thousands of hops/s | writes at the busiest depot | errands |
|---|--:|--:|--:|
| 8 workers a node | 28.4 | 45, 118 | 205, 368 |
| 6 workers | 28.1 | 28, 86 | 134, 258 |
| 5 workers, and no pause between rounds | 27.8 | 18, 83 | 89, 195 |
| no pause alone | 29.2 | 39, 110 | 188, 332 |
| steps in their own pool, at idle priority | 26.6 | 26, 73 | 123, 267 |
| the same at a niceness of 19 | 28.2 | 49, 102 | 237, 445 |
| a thread for HTTP alone | 28.4 | 41, 133 | 194, 397 |
| half the floor of admission | 26.3 | 29, 74 | 152, 294 |
| a quarter of it | 24.0 | 24, 53 | 111, 231 |

So we built a controller (`65f34a61`). While there were clients, it held back workers until the node's thread waited for a core for only a set share of the time. One binary (`f440c8b8`) ran the variants in turn.

| | thousands of hops/s | p99 of reads at the busiest | of writes there | errands, median | p99 |
|---|---|---|---|---|---|
| before | 29.6 · 32.3 · 34.4 | 24 · 22 · 22 | 58 · 109 · 133 | 224 · 172 · 155 | 9,953 · 356 · 398 |
| **no replica on a busy node's thread** | 32.1 · 33.6 · 36.4 | 24 · 25 · 25 | 67 · 71 · 77 | 176 · 148 · 154 | 422 · 377 · 347 |
| and the controller, at 20% | 31.0 · 33.2 · 32.6 | 20 · 17 · 20 | 68 · 74 · 62 | 136 · 126 · 124 | 367 · 400 · 397 |
| at 8% | 28.5 · 31.0 · 31.2 | 17 · 15 · 16 | 70 · 58 · 81 | 88 · 88 · 86 | 389 · 361 · 351 |

It shortened the medians and hardly the tails, and cost 5 to 11% of the night. So we took it out. The tails must come from rare stalls, which we did not trace. A night has only about 300 errands, so their p99 is one of the few slowest.

Without clerks and errands, one night made 39,600 hops/s. Plain nights made 110,500 and 115,800 with the bold change, and 111,500 and 107,000 without.

**Unexplained:** in the first night of all, a few errands took 10 s. Its host was short of CPU, and every answer was right.
