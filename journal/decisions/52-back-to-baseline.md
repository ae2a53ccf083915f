# Back to baseline: what an idle node kept, and how it lets go

[Journal 49](49-a-long-night.md) left 16 nodes at 1,314 MiB after `forget`, against 505 before the night. Figures here are from one
machine that was shared with builds: 16 nodes, 600 places, `mix`. Each is one run.

## What stayed

A temporary probe walked the allocator's pages, and asked the kernel which parts were resident. It also kept a stack for one
allocation in each 16 KiB. These are MiB at the average node, 50 s after a night of 40,000 agents was forgotten:

| | in use | resident in the allocator's pages |
|---|--:|--:|
| as it was | 18.4 | 48.1 |
| quiet places are repacked, and the log's thread wakes to trim | 12.5 | 26.6 |
| and small free blocks are parked | | 20.8 |

So it was mostly fragmentation: blocks of 256 bytes to 16 KiB had 13 MiB in use on 37. We had suspected hash maps, the log's index and
TLS. After repacking, the samples came to 10.5 MiB:

| owner | MiB |
|---|--:|
| rows of tables | 3.9 |
| each place's counters for every other place, which a fresh node lacks and which must stay | 2.0 |
| TLS's buffers | 0.8 |
| code | about 0.9 |
| the log's index | 0.05 |

The probe's stacks were broken in the first run, so we cannot say who owned the 6 MiB that repacking freed.

## What we did

**A quiet place is repacked** (`Place::repack`). Its state is replaced by a copy, with new pages for its tables, and its leader's queues
shrink. Copies that are made together lie together, and have no spare room. The leader's speculative tables share the committed ones'
pages again. It happens after the checkpoint that ends a spell of work, so it needs no timer, and a busy place never pays.
Nothing that is stored or sent changes. We did not encode and decode instead: a plain copy cannot lose a field that is not stored.

**The log's thread wakes to trim.** With nothing to write it slept for good, and only a thread itself can trim its pages.

**Free blocks are parked** (`memory/trim.rs`). The earlier trim could not help blocks under 8 KiB, since each free one holds a link. Now a thread
takes all its free blocks, discards the memory under those that lie end to end, and *keeps* them, so that no link is written.

**A trim stops at the first new page.** It used to take up to 256 blocks of each large size, mostly from pages made for the purpose.
With a third thread trimming (`0828362`), 600 idle processes used 2.8 and 4.2 cores, 35 and 75 s after a night. With the stop they used 1.0 and 3.5.

We considered a second `mimalloc` heap for what lasts, and did not build it: the old pages would still be pinned by whatever was not moved.

## The result

A night of 300,000 agents, with no violation. MiB are resident, in all nodes, and about 300 of them are the binary:

| | before | at most | 50 s after `forget` | 90 s | 120 s |
|---|--:|--:|--:|--:|--:|
| journal 49 | 505 | about 6,300 | | 1,314 | |
| `aa34ae9` | 544 | 6,198 | 697 | **627** | 612 |

That is 5 MiB a node above the baseline, where it was 50. The worst of 600 processes kept 32 and 34 MB in two runs, where it kept 44.
Nights of 24,000 agents, run alternately, did 78,095 · 92,884 · 76,484 hops/s before and 87,345 · 77,196 · 85,796 with all but the last change,
at 180 to 187 µs of CPU a hop.

## What is left

- Two nodes that we looked into had 2.7 and 4.2 MB of resident zeros. They are probably the parts of huge pages that the allocator never used, and so never gives back.
- A place whose checkpoint is over 2 MiB is not repacked, since the copy is made on the node's thread. Nor are large rows, images or outcomes moved.
- 600 processes that fall quiet together also trim together, at each doubling of the time since. From 35 to 100 s after a night they used
  1.8 cores on average, but 2.3, 3.7 and 3.3 in three of thirteen samples of 5 s. We take those for trims, but did not profile them.
- Outcomes cost what they did, so memory still grows within a batch.
