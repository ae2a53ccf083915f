# 1150. Resizing by copying, and returning pages in batches

## The problem

On the real layout the allocator took 6.5% of the nodes' CPU, and page faults 0.5%. Two things stood out.

- **Returning free pages took 1.3%.** Three quarters of that was interrupting the node's other cores, which each `madvise` does, to make them forget the pages. What that cost those cores does not show in a profile.
- **`realloc` took 0.75% by itself.** Three quarters of that was on two loads, which look up the block's size. Rust already knows it.

## What we chose

| change | what it does |
|---|---|
| A block of up to 32 KiB is resized by copying | It then uses only the thread's cache. [Decision 261](261-rounds-threads-and-the-allocator.md) measured the same gain, and gave it up to avoid `unsafe`. It is 40 lines. |
| Pages are returned 64 runs at a time | `process_madvise` interrupts the other cores once for all of them. No page is kept any longer. |

`jemalloc` builds the second in only if the C library's headers know `PIDFD_SELF`, so `.cargo/config.toml` defines two macros. A build that does not read that file, and a kernel that refuses the call, return pages as before. We saw the first, and read the second in `jemalloc`'s source.

| share of the nodes' CPU, four machines | before | with both |
|---|--:|--:|
| the allocator | 6.5% | 4.4% |
| of which, returning pages | 1.30% | 0.22% |

These are two windows of a long night, and one. About 0.4 of the difference is copying that now counts as its caller's, so the gain that we can see is about **1.7%**.

## Every option

`waypoint night --places 600 --state mix --visit money --total-rows 3000000 --clerks 2000 --errands 20 --seconds 14`, under `perf`, with three nodes on eight cores of a busy machine and the profile `quick`.
Like runs differed by a fifth in CPU a hop. So the figures are samples for each 100 in code outside the agent's step, the deltas and the allocator. One of these is about 0.57% of a hop. Each figure is one night.

| | allocator | page faults | verdict |
|---|---|---|---|
| before | 11.4 · 11.4 · 11.8 · 11.5 · 11.2 | 2.2 · 2.2 · 2.3 · 2.6 · 2.7 | |
| resizing by copying | 8.9 · 8.4 | 2.8 · 2.7 | kept. These two nights were disturbed, which lowers every figure by about a seventh |
| **that, and batches** | 8.5 · 8.5 · 8.6 · 8.4 · 8.5 | 2.6 · 2.8 · 2.5 · 2.2 · 2.4 | kept |
| *before, with:* caches of up to 1,000 blocks, and 128 KiB | 11.6 | 3.1 | no gain |
| free pages kept for 10 s, with geometric large classes | 10.6 | 1.6 | a node that moves large values could hold five times as much free memory |
| free pages never returned | 11.7 | 1.1 | only a bound, and a fifth more memory |
| one arena | 11.2 | 1.5 | not tried on a node of many cores, whose threads would share its locks |
| `experimental_pac_sec_nshards:1` | | | the child process that builds a program crashed |
| *both changes, with:* caches for blocks of up to 128 KiB | 8.2 | 2.2 | too little |
| slabs of 7 and 16 pages | 6.7 | 3.0 | see below |
| those, and two arenas | 7.0 | 2.3 | see below |

**Larger slabs gain about 1% here, and about 0.5% on the real layout** (3.75% against 4.44%, in one window each, of which the first had a tenth less in every other share too).
We left them off. One live block keeps a whole slab resident, so an idle node should keep more after a night, and the test of waves has little room for that ([1000](1000-no-huge-pages-in-the-heap.md)). We did not measure that.
To try them: `_RJEM_MALLOC_CONF=slab_sizes:1-512:7,slab_sizes:513-14336:16`.

## What is left

`malloc`'s quick path has 0.6 to 0.8%, half of it on the load from the thread's own cache, which is out of the core's by then. Refilling and emptying those caches has about 1.5%, and blocks of 16 KiB or more about 1%. Only fewer allocations would help those.
