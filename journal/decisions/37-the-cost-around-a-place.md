# 37. The CPU outside the places

## The problem

At 4 KiB, the network's thread took 31% of all CPU and the log's 13%, and after `memmove` the allocator led the node's own thread.

Every figure here is one night of 600 places on 16 nodes, on 32 virtual cores **shared with builds** (load 35 to 85). Rates were then
meaningless, and CPU a hop varied by 15% between like runs, so we went by samples in `perf`. No run had a violation.

## Packets cross threads as flat bytes

The network's thread used to encode and decode packets, to spare the node's. But a packet is a tree of small allocations, each a cache
miss on the other core, and then again when its memory was reused. And `postcard` copied every image in both directions.

Now the node's thread encodes a small head, and entries and images go beside it by reference, straight into TLS. Each arrives in an
allocation of its own, so nothing is copied to decode it and a long-lived one pins nothing. Slices of one frame would have been simpler,
but a resident would have kept up to 2 MiB of its neighbours. A packet's size is worked out once, not three times.

Acknowledgements and verdicts now ride with the appends for the same peer, unless 512 KiB are in flight to it.

| samples for 1,000 hops | before | after |
|---|--:|--:|
| the network's thread, in user mode | 23.6 | 16.7 |
| of which `memmove` | 6.8 | 3.2 |
| messages a hop | 0.8 | 0.5 to 0.6 |

## The allocator

We had blamed frees from other threads. With most of those gone, `_mi_page_malloc_zero` was still second in the node's profile:
`mimalloc` deals out a page's blocks in turn, and in a heap of 150 MB the next one is never in the cache. So a busy thread now keeps a
stack of freed blocks for each size. This is the measured gain that pays for its `unsafe`. `jemalloc` has such a cache too, but needs
`make` to build, and we did not try it.

| one binary, 350,192 hops | the node's thread, user samples | kernel samples, that thread and the network's |
|---|--:|--:|
| huge pages, no stacks | 21,838 | 6,884 |
| stacks, no huge pages | 20,872 | 5,248 |
| **both** | 19,688 · 19,071 | 7,135 · 6,819 |

Huge pages gained 7% on that thread, and in so short a run lost as much in first touching them: about 0.25 s a node, once. We guessed that
purging made them fault again and again, but a purge delay of 10 s changed nothing. We kept them for the sake of long runs, **which we have
not measured**. They add about 40 MB to a busy node's peak. Stacks and huge pages are on, and the forced collection off, only while a node
logs 4 MiB a second. An idle node has 2 MB of heap, as before, and no huge page.

## Pacing

A cluster that keeps up spends more on each hop than one that is flat out, since its rounds are tiny. A node that four or more peers keep
busy now begins a round at most every 1.5 ms, unless a timer is due.

| paced at 30,000 hops/s | µs a hop | syncs | messages | p50, ms | p99 |
|---|--:|--:|--:|--:|--:|
| rounds at once | 471 | 0.61 | 3.4 | 2.7 | 11.7 |
| **1.5 ms** | 348 | 0.44 | 2.6 | 5.3 | 8.7 |

That run took 8 items a round for busy, and we settled on 16, so that a few agents hopping in turn are left alone. With 16, at 40,000 hops/s:
359 µs, p50 4.5 ms and p99 12 ms. Flat out on a crowded machine rounds are long anyway, and we saw no gain.

Letting the network's thread also nap for 0.3 ms before it waits, so that senders need not wake it, gave 337 µs against 359 when paced, and
121 against 124 flat out, with 7% fewer hops a second. That is within the noise, and we left it out.

## The release profile

Fat LTO with one codegen unit: 132 µs a hop, between runs of 168 and 145 with thin LTO, and 10% to 18% fewer user samples on the node's
thread. A clean build took 6.5 minutes on the crowded machine, most of it on one core, and every release test binary pays that last part again.

On a quiet 32-core machine we stopped a clean fat build, unfinished, at 290 s. Thin LTO takes 84 s there. (Two thin builds ran beside it at a lower priority, the
tuned one for 93 s.) We had allowed four minutes, so **the profile stays thin**, and what fat LTO gains on a quiet machine is still unmeasured.

## Looked at, and left

- TLS is AES-128-GCM, and `ring` uses VAES: 2% of all CPU. Another provider has nothing to win.
- The log's index is about 1%, and first use of its pages 2 to 3%, once.
- A large append still shares a lane and a sync with small ones. What that does to their latency is not known: the crowded machine
  could not hold the mix at 30,000 hops/s in either of two tries, and the 99th percentile was 257 and 461 ms in the smallest band.
