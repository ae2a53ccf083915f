# 95. Deduplication earns its place, and goes further on a large node

## The question

Deduplication in the log ([39](39-skipping-what-is-there.md)) takes about 330 lines, and the simulator does not run it. We wanted to delete it if we could. But three nodes on
one machine were about to write all that sixteen had written, so we first measured the disk.

Unless the text says otherwise, the figures come from a 32-core machine that did nothing else. The variants ran in turn from one binary, for 4 to 6 s each. No night had a violation.

## What the disk can take

Each writer overwrote a file of 256 MiB, and synced after every write, as the log does. These are GB/s of all writers together, in two runs.

| writers, and the size of a write | through the page cache | starting writeback every 256 KiB | `O_DIRECT` |
|---|---|---|---|
| one, 4 MiB | 2.2 · 2.0 | 2.4 · 2.2 | |
| three, 256 KiB | 1.3 · 1.3 | 1.5 · 1.3 | |
| three, 1 MiB | 2.5 · 2.1 | 2.5 · 2.2 | 1.9 · 1.8 |
| three, 4 MiB | 3.0 · 2.7 | 3.8 · 2.8 | 1.9 · 2.1 |

Without deduplication a hop writes 12 KiB at 4 KiB, and 30 KiB on the mix. So 200,000 hops/s would need 2.5 GB/s, and 110,000 hops/s of the mix 3.3 GB/s. Even this fast disk can
reach such rates only with frames so large that a sync takes 4 ms, if at all.

## What deduplication gives

*From* is the size of the smallest entry that is deduplicated. The figures are medians of three runs, with 600 places and 4,096 agents in flight.

| night | from | thousands of hops/s | CPU a hop, µs | disk a hop, KiB |
|---|---|--:|--:|--:|
| 16 nodes, 4 KiB | never | 106 | 169 | 12.0 |
| | 64 KiB | 97 | 167 | 11.0 |
| | 4 KiB | 112 | 169 | 6.1 |
| 16 nodes, mix | never | 60 | 212 | 29.6 |
| | 64 KiB | 74 | 216 | 17.0 |
| | 4 KiB | 83 | 236 | 10.6 |
| 16 nodes, mix of records | never | 60 | 233 | 25.5 |
| | 64 KiB | 75 | 242 | 15.9 |
| | 4 KiB | 77 | 258 | 11.3 |
| 16 nodes, 4 KiB with messages | never | 41 | 452 | 20.6 |
| | 64 KiB | 41 | 453 | 19.4 |
| | 4 KiB | 43 | 462 | 14.3 |
| 3 nodes, 4 KiB | 64 KiB | 127 | 159 | 11.3 |
| | 16 KiB | 130 | 167 | 8.5 |
| | 4 KiB | 141 | 162 | 3.7 |
| 3 nodes, mix | 64 KiB | 86 | 255 | 16.9 |
| | 16 KiB | 88 | 256 | 11.8 |
| | 4 KiB | 89 | 253 | 6.2 |
| 64 nodes, mix, one run | never | 46 | 492 | 34.6 |
| | 64 KiB | 49 | 467 | 25.9 |
| | 4 KiB | 53 | 451 | 23.2 |
| 3 nodes on two cores, 60 places, 4 KiB, two runs | 64 KiB | 20.9 · 20.9 | 86 · 86 | 11.8 · 11.6 |
| | 16 KiB | 20.0 · 19.6 | 88 · 93 | 8.2 · 8.0 |
| | 4 KiB | 19.3 · 19.1 | 95 · 97 | 4.9 · 4.8 |
| likewise, mix | 64 KiB | 11.0 · 11.2 | 169 · 167 | 18.0 · 16.7 |
| | 4 KiB | 11.4 · 11.6 | 165 · 162 | 7.4 · 7.6 |

The nights of 16 nodes were made before replicas ran on several threads, and their rates at 4 KiB varied by a quarter. The runs on two cores had 768 agents in flight, and ran
side by side on separate cores. All but the nights of 16 nodes have the log of [96](96-preparing-batches.md).

Three nodes without deduplication, and three nodes with records or messages, ran only on an overloaded machine, where nothing but the bytes can be trusted. Never, from 64 KiB and
from 4 KiB, they wrote 29, 18 and 6 KiB a hop on the mix, 28, 16 and 9 on the mix of records, and 26, 28 and 13 with messages.

## What we chose

**Deduplication stays.** Without it, 16 nodes lose a fifth of their rate on both mixes, to save 2 to 4% of the CPU. Most disks are slower than this one. With 64 nodes, where an
agent returns less often, it still saves a quarter of the bytes. With 128 it saved an eighth ([39](39-skipping-what-is-there.md)), and with many more it will be a small waste of CPU.

**The threshold depends on the node.** From 4 KiB, three large nodes write a third of the bytes. That costs 12 µs a hop in the threads that deduplicate, and most of it comes back elsewhere,
presumably because the log fills more slowly and asks for fewer checkpoints. On two cores, where the CPU is the limit, the same threshold costs 8% of the rate at 4 KiB.
So a batch that is handed to another thread is deduplicated from 4 KiB, and any other from 64 KiB. Only a busy node with at least three cores hands batches over.

We looked for something simpler, and built nothing. A delta against the agent's previous image would need the node to keep that image after the agent has left, and a follower does not
look inside the entries that it stores.

We expected a large node to need a larger log than 512 MiB. Nights of 6 s with 2 GiB were slower at 4 KiB (75,000 hops/s against 108,000) and faster on the mix (84,000 against
72,000). They never got past the first writing of their files, so they settled nothing. With the lower threshold the log lasts three times as long anyway, and we left its size alone.
