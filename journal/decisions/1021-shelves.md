# 1021. What grows with history is shelved

## The problem

A place's header had an entry for each batch in up to nine maps, and one for each forgotten name. With 600 places on a node, 400 batches filled 1 GiB (bugs LM2 and LM8). A year of hourly batches is 8,760.

## The decision

Each of those maps is now a `Shelf` (`place/src/store/shelf.rs`). It has an *active* part in the header, and the rest in the store.

- **Where an entry lies is no part of the replicated state.** A shelf encodes and compares as one plain map. So the pinned shape of `State` is unchanged, the switch to format 16 converts nothing, and the next flush simply finds much to shelve.
- **A flush shelves once 8 KiB have settled.** A night's few batches therefore stay in the header, and a hop reads nothing new. The simulator's store has a limit of 256 bytes, so its runs shelve all the time.
- **A running batch is always active.** What a leader does for running launches looks only there.
- **Marks** count the programs and the failures of shelved entries, under one key. Without them a start, or each sweep of unused code, would read five million keys.
- **Ranges of forgotten names sort greatest first,** because the store reads only forwards, and the question is for the range before a number.

What stays in a header is counted in `State::header_bytes`. It stops only launches: if it stopped steps, the work that would free it could never end.

## What we considered, and did not build

| option | why not |
|---|---|
| Make the maps plain `Map`s | Each step would read the store after every flush, and the header of formats 14 and 15 could no longer be written. |
| Store forgotten names one by one, and merge ranges only in memory | A hundred schedules that tick in turn would never form a range, and would take gigabytes of disk. |
| Tell other nodes that a header is too large | The account in each packet has no room to grow. A node judges only for the places that it leads. |
| A last brake from the allocator's own count | `jemalloc` keeps that count only in a build that pays for it at every allocation. It returns free pages within 2 s, so the brake uses the least resident size of the last 3 s. |

## What the simulator's check found

`sim/src/check/memory.rs` compares each encoded header with the counts. It at once found two things that we had listed as fixed in size: the launches that wait for a witness, and the tables' own entries.
It skips a place that has suffered a loss, whose recovery is still not counted.
