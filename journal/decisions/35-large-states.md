# 35. Large states: millions of rows, and a night's results

## The problem

A checkpoint is a place's whole state, and the log's budget is five times the checkpoints. So each byte of state costs memory on three
replicas, five times that of disk, and a share of all later writes. Two things grow large: tables, and the outcomes that wait at their
homes until a batch is forgotten. Outcomes were held four times, since a leader's two states each made their own.

All figures are single runs on a machine that was shared with builds. Trust the bytes more than the times.

## Outcomes

They are sealed in blocks of 64 KiB, which a leader's two states share. The first checkpoint to meet a block compresses it in place,
on the checkpoint's thread (`state/outcomes.rs`). To compress while applying would be simpler, but zstd takes 0.3 ms a block, and each
replica's one busy thread would pay it. A block of made-up results in the night's form shrinks 3.2 times.

30,000 agents on 12 places and 3 nodes leave 2,500 outcomes at each home; the full night leaves 3,300.

| | before | `d720061` |
|---|--:|--:|
| peak memory of each node, MB | 319 · 315 · 339 | 260 · 285 · 293 |
| disk in use at the end, MB | 855 | 650 |
| bytes written a hop | 17,035 | 13,685 |

## Rows

A million rows of 32 bytes, on one core, with the system's allocator:

| | bytes a row | a read and a write, µs | encode, ms | decode, ms |
|---|--:|--:|--:|--:|
| a persistent tree of `Arc<str>`, as it was | 166 | 2.4 | 108 | 215 |
| the same with inline names (`d720061`) | 102 | 1.7 | 54 | |
| **rows end to end in pages** (`rows.rs`) | **48** | 1.7 | 44 | 96 |

The pages were first listed in the same persistent tree, until we read that its search for the nearest lower key builds a range and
walks twice. Two levels of plain arrays replaced it. Decoding by ordinary inserts took 497 ms, worse than before, so it now fills pages directly.

With a million rows at each of four places (`--rows 1000000`, 12 places, 3 nodes, 6,000 agents):

| | `d720061` | pages, and the ratio below |
|---|--:|--:|
| memory of all nodes in the first second, MB | 2,183 | 1,474 |
| peak memory of each node, MB | 1,050 · 916 · 862 | 840 · 734 · 735 |
| bytes written a hop | 17,481 | 15,599 |
| longest hop, ms | 413 | 241 |

## How often

A busy group checkpointed when its log was twice its last checkpoint, which for a large state adds half again to what is written.
It is now four times, which is just within the log's budget. A restart may replay twice as much.

## What is left

Checkpoints are still whole. Their share of the writes is bounded whatever the size, so there is no cliff in throughput. But the
longest hop grows with the largest state, and our reading is that commits wait while the log writes it. Nor are outcomes ever moved
out of memory. Both would need checkpoints made of parts that are stored once, and snapshots, moves and the log's reclaiming to know of them.
