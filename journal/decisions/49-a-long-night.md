# A long night: what its client keeps, and what the nodes give back

All figures are from one crowded machine: 16 nodes, 600 places, `mix`, unless said otherwise. Memory is resident, summed over the
nodes, and counts each one's 19 MB of the binary.

## The client

In a night of 300,000 agents (10.5 million hops) the client stayed between 64 and 73 MB, and used 6.5 µs of CPU a hop: a quarter of
a core at 40,000 hops/s. It keeps a bit for each agent and a chain for each SKU. A chain now frees its list of gaps when it has none.

With one node of eight frozen, at a set rate, launches whose home it led waited up to 3.0 s, for the client's probe to fail. The others
went on, and the schedule was caught up within the next seconds. We left the probe's 2 s alone: on a slow network a shorter one would
suspect nodes that are well.

**A release has a stream of its own.** The client launches one program to a stream. To end one stream before beginning the next would
make every launch wait for the slowest home, twice. So the two run side by side, each behind a short queue.

**A night that keeps to some places must choose its ids.** A launch's home follows from its id, and may be any place. Routes that avoid
a region would still wait for it there. So `--only` tries suffixes until the home is one of its own places.

## After `forget`

Disk came back by itself: 61 MiB before, 9,453 at most, 79 once settled, and 111 after a second night. The log is shrunk only when more
than half of it is garbage. Memory did not: 0.5 GiB before, and 1.5 GiB after a night of only 20 s.

We expected tables that had kept their capacity. A walk of one node's heap said otherwise: 24 MB were in use, against 17 in a fresh
node, but 71 MB were resident. A few dozen lasting buffers of each size pinned the allocator's pages, which are 64 KiB to 4 MiB.

| | that heap | all nodes, 44 s after `forget` |
|---|---|---|
| as it was | 71 MB | 1.5 GiB |
| a quiet thread takes the free blocks of 8 KiB and more, and discards their memory (`memory/trim.rs`) | 46 MB | 1.1 GiB |

That is the gain that pays for its `unsafe`. The log's table of hints, 3 MiB a node, is now dropped when the log shrinks, too; the
figures here are from before that.

**Memory still does not return to that of a fresh node.** It returns to a level that further nights hardly raise:

| MiB | before | at most | 90 s after `forget` |
|---|---|---|---|
| 300,000 agents | 505 | about 6,300 | 1,314 |
| then 100,000 more | 1,311 | | 1,350 |

That is about 50 MB a node. Most of it is small blocks, the pages of tables above all, left thinly spread over the allocator's pages.
Only moving them would help, and we did not try. A node with several network threads keeps more, probably since a thread that is never
woken never trims.

## Outcomes

They are why memory grows during a night of one batch: above, from about 5.1 to 6.3 GiB. A result is 1,570 bytes of JSON. On 1,069 real
ones, in blocks of 40:

| zstd level | bytes | µs |
|---|---|---|
| 1, as now | 442 | 5 |
| 9 | 412 | 42 |
| 19 | 374 | 621 |

Blocks four times as large give 425 bytes at level 1. So compression has little left to give. To keep sealed blocks only on disk, the node
would have to read its log while it runs, and snapshots would have to carry those blocks. It does neither today, and we left it so.
At 0.7 KB on each of three replicas, two million outcomes are 4 GB over the cluster. A client that minds can use several batches, and
forget each (`--batch-size`).
