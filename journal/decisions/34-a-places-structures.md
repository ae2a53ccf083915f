# 34. A place's structures, for caches that are always cold

## The problem

A node holds over a hundred replicas and comes back to each a few milliseconds later, by when it has left the cache. Every change is
applied four times: to the leader's speculative and committed states, and at two followers. In a profile of the 4 KiB night, on the
`node` threads, the allocator's free lists had 11.3%, `memcmp` 5.9%, and the four functions that look up a peer's channel 8.9%.
So what counts is not instructions but how many separate pieces of memory a hop touches.

## What changed

| was | is |
|---|---|
| a name was an `Arc<str>`: an allocation to decode, and a miss to compare | up to 23 bytes are held inline (`smol_str`) |
| four trees keyed by peer | an array indexed by id, with a bound, and a tree beyond it (`state/by_place.rs`) |
| a tree entry for every verdict | a bit beside the source's floor; refusals and stragglers go in a tree that is usually empty |
| every write made at once in four tables | three of them are never read, so they gather 32 KiB of writes and make them sorted, each row once (`state/backlog.rs`) |
| a timer for every offer | one for all first tries; those that outlive it then get their own. Retries are due when they were |
| residents, letters and launches held inline in trees and changes | boxed, and a resident's one boundary inline |
| a record decoded into a list, twice | each change is checked or applied as it is read |

## Figures

600 places on 16 nodes, 20,000 agents of 4 KiB, one run each under `perf`. The machine was shared with builds, which moved the rate
between 25,000 and 130,000 hops/s, so only CPU is given. Other work landed in between, and the last two rows include it.

| | µs of CPU a hop | |
|---|--:|---|
| before | 234 | |
| inline names, a slot a peer, timers, as in `f5ba582` | 207 | nothing else differs |
| backlog, arrays, boxes, as in `d720061` | 176 | and the trailing replica |
| pages ([35](35-large-states.md)), streamed records, as in `d7a5218` | 146 | and changes to packets and the allocator, on a quieter machine |

The functions that look up a channel went from 8.9% of the `node` threads to 2.8% in the third row.

## What failed, and what we left

**A sorted array with interpolation search** (`f5ba582`) was the first form of `ByPlace`, chosen so that its size would never depend on
an id. We expected one miss. While the array is still filling, the guess is some entries off, and each probe of the search that follows
waits for the last: the search alone was among the largest items in the profile. Indexing by id is one miss, and is smaller too.
The price is up to 48 KiB a state, however few its peers.

**Letting the committed state share the speculative one's tables** would save one write in four. We did not build it: each record would
hold a copy of the tables, so every write would copy its path through the tree. The backlog serves three of the four, and copies nothing.

**A follower still decodes a record twice**, once before it is stored and once to apply it. Keeping the first result would mean
keeping it in step with Raft's truncations, for what the profile puts at about 3% of the thread.

What remains is mostly first touches that a hop cannot do without: the departed resident that is freed, and its image's count.
