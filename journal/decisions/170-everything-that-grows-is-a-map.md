# Everything that grows is a map above the base

## The problem

Only rows were in the store ([163](163-tables-above-a-base.md)). Outcomes, claims, launch records and agents were in the header, so they stayed in memory, and every flush wrote them all. A night of 2 million agents slowed as it went, and 55,000 sleepers of 16 KiB took 5 GB.

## Choices

Only the chosen designs were built.

| question | chosen | the other way |
|---|---|---|
| How many maps? | One for each kind of key at each home. A batch is a number at the start of the key. | A map for each batch changes less code. But a state's memory would then be a sum over its batches, and a node asks for it after every record. |
| What does `get` return? | A reference. A value from the base stays in a cache until the next flush. | An owned value. But the leader asks for a launch record several times in each step, and a record may have 100,000 members. |
| Do all residents go to disk? | Only those with long waits. The others are in a tree that a flush *mirrors*. | One map. But then an election must read every sleeper to find the agents that can run. |
| How is a launch's sleeper found? | By its *outline*: a copy without the image, listed by launch. | An index of ids. But `stuck`, a cancel and a loss recovery would then read every image. |
| How does `forget` delete? | It drops the batch's number. Each later flush deletes a sixteenth of its keys. | All in one flush, which is about 12 million keys on a node after a full night. Or a filter in the engine's compactions, which every base would need. |
| How are outcomes compressed? | One by one, with zstd, on the thread that flushes. | Blocks of 64 KiB, as before. They were compressed while a record was applied, four times over, and their sizes were in the replicated counts. |
| How are keys encoded? | By a trait of 100 lines. | The crate `memcomparable` was tried. It cannot read our names, which ask for a borrowed string. |

## What each change gained

`benches/hop.rs` under `callgrind`, 1,500 agents, less a run of one. The commits differ also in a few lines for outside resources.

| | instructions a hop | of those, applying changes to four states |
|---|--:|--:|
| before the maps | 185,200 | 25,600 |
| with them | 181,900 | 24,500 |

So the maps cost a hop nothing. `tests/transcripts/parking.rs` checks the rest by counting: a hop among sleepers reads no key, a new leader reads under 30, and a header with 1,000 sleepers is under 1,000 bytes.

`waypoint night --places 600 --sleepers N --rate 35 --seconds 18`, on three nodes with caches of 64 MiB, on an idle AMD EPYC of 32 cores. Three alternating runs of each size, with every answer right. Memory and disk are for all three nodes, 17 s after the last launch, when memory was still falling.

| sleepers of 4 KiB | 100,000 | 700,000 | for each further one |
|---|--:|--:|--:|
| memory, MiB | 881 to 890 | 1,182 to 1,193 | 174 bytes at a replica |
| disk, MiB | 3,132 to 3,183 | 11,981 to 12,258 | 5.1 KiB at a replica |
| launching, s | 4.2 to 5.3 | 32 to 38 | |
| waking by a cancel, s | 4.1 to 6.6 | 31 to 41 | |
| CPU of the whole run, s | 156 to 178 | 1,303 to 1,352 | 1.9 ms |

While they waited, the nodes together used 0.3 to 0.5 of a core at either size. A sleeper's whole life is dear, and a profile shows no hot spot: the interpreter has 16%, and `lsm-tree` 7%.

Ledgers took 2,600 instructions a hop. They now keep their one owner inline, which was not measured by itself.

## What went wrong

- **Copying an outcome read its failed states, only to drop those that were too large.** That was free while they were in memory. With states of 200 MB on disk, a node passed 3 GB. An outcome now knows their size.
- **Comparison alone cannot tell what has been flushed.** A leader's speculative map could change a value and change it back. The rebase then dropped it as flushed. The committed map got the same changes later and flushed them, and the next rebase took their absence from the speculative overlay for a removal. A random test of one map, 400 transcripts and 200 seeds all missed this. A reader of the code found it, after `results` had once failed on real nodes, probably for this reason. The rebase now first fetches such values from the old base. A test runs one map ahead of another, and a leader compares the sizes of its two states.
- **Counting a large value is a trade-off.** If it counts in full, a large launch record in constant use makes each flush due as soon as the last has ended. We first excused all but 256 KiB of any value from the base. Then a stream of different 4 MB values could take 16 times the memory that was allowed. Now only a value that was also in use before the last flush is excused.

## What is left

- A launch record is one value, with its members, mail and output. An idle one costs nothing. A busy one is all in memory, and is written whole by each flush, so flushes of its place are made rarer.
- The header still has a few hundred bytes for each batch that is not forgotten, and the launchers and sessions.
- A loss recovery and a salvage bring every launch of a place into memory at once.
