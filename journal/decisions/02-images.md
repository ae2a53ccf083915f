# 02. Images, the collector and modules

[Entry 01](01-heap-layout.md) chose a heap whose objects stay encoded until touched. This one is about what that left open.
The format is in [docs/internals/images.md](../../docs/internals/images.md).

## The numbers

`cargo bench --bench hop`, at `46be548`: a real agent, and CPython 3.11 running the same visit between `loads` and `dumps`
(protocol 5, collector off). The state is a list of dicts of six fields. A *hop* is restore, visit, save and freeing; *a few* is
three records changed and one replaced. Each run gives a mean, so that the occasional exact save is in it. These are the medians of
three runs on a shared 32-core EPYC, with mimalloc. Single runs differed by up to a factor of two.

| | 125 records, µs | pickle | 115,000 records, ms | pickle |
|---|--:|--:|--:|--:|
| first save | 10.0 | 45.7 | 9.7 | 75.8 |
| hop, touching nothing | 4.7 | 100.6 | 1.3 | 172.5 |
| hop, touching a few | 13.7 | 176.2 | 2.4 | 176.6 |
| hop, reading everything | 110.4 | 107.7 | 117.8 | 183.1 |
| that visit alone, with no hop | 74.0 | 8.2 | 80.9 | 8.7 |
| bytes | 8,355 | 8,943 | 8,275,479 | 8,729,040 |

A hop that touches a few records beats pickle 13 and 75 times. **One that reads everything does not reach 5 times.** Two thirds
of it is the interpreter, which had not been tuned at that commit. The rest, 36 µs and 37 ms, is 2.7 and 4.7 times better than
pickle's rest, and about twice what the spike took on another machine.

## Decisions

Only the last was measured both ways. The others were settled by argument.

**When to trace.** Always tracing is the spike's layout A, which missed the goal. Never tracing lets a dropped 4 MiB blob travel for
ever. Allocation debt alone, which entry 01 proposed, has the same flaw: dropping something allocates nothing. So there is also a
credit, earned by the bytes that each save copies. Where objects are few and large, tracing is nearly free and happens at every save.
Where they are many and small it happens, by arithmetic, every 21 saves in the small case above and every 57 in the large one.
The price is that garbage travels meanwhile: the small image was 10,244 bytes when its last hop ended, against 8,355 fresh.

**Long lists.** The unit of laziness is the object, so touching a list of 115,000 records decodes all of it. Chunked lists would put
a second representation in front of the whole library. Instead the trace is breadth-first, so a list's items get consecutive numbers,
and a *run* writes those in a few bytes: decoding is a fill, and encoding a comparison. But then a few hostile bytes could stand for
gigabytes. So an image declares its size, which must fit the budget, and all decoding draws on that. A module has no budget to be
held against, and so has no runs. A long list of numbers or short strings is still decoded item by item.

**Shapes on second sight.** A table that took every dict's keys would fill with the keys of small maps, which are data. A sequence
gets in when it is seen twice, which also keeps the table out of tiny images.

**A collector that does not move.** Hash indexes hash addresses, and clean bytes hold them, so nothing may move. Restored objects all
count as live until that estimate is over the budget; only then are they traced, and none is kept decoded for it. Collections come
no later than at 1.25 times the budget, so a quarter of the budget is allocated between any two. The price is that an agent may be
that far over its budget until the next collection or save.

**String constants by text.** Linking shares equal string constants across modules. Naming one by its owner would have made a module's
hash depend on which unrelated module happened to be linked first.

**Forced inlining: no.** A profile put 58% of the time of decoding a dict on one load, just after a value was returned through memory.
The guess was that inlining the codec's hot loops would remove that stall and show plainly. It is commit `3cc1d40`, since taken out.
A first save took 11.2 µs and 10.9 ms with it, against 10.0 and 9.7; reading everything, less the visit, 31 µs and 38 ms against
36 and 37. That is all noise. Most of a lazy read is presumably allocation and cache misses, which were not measured.
