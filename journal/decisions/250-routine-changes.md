# 250. Routine changes

## The problem

A plain 4 KiB hop had come to cost a third more than at `f37bc3b1`: 272 µs against 205, in one pair of nights on 8 busy cores. The goal was half of `f37bc3b1`'s.
The two profiles put the difference here:

| | µs a hop |
|---|--:|
| adding up the state's sizes after every run of a replica: each map's weight, and a walk over the tables | 19 |
| writing rows through persistent maps | 10 |
| more lookups in trees | 9 |
| copies | 7 |
| the allocator, flushes and the rest | 22 |

The wrong guess was that one feature was to blame. A replica runs several times for each hop, has left the CPU's caches in between, and each feature had added a few cache lines that every run read.

## The design

The changes of an agent that passes through touch only a few parts of the state. We call them *routine* (`place/src/state/routine.rs`), and let everything else be the slow case. A new kind of
change is not routine unless somebody lists it, so forgetting about this costs time and never correctness.

The figures are the named functions' time in profiles of the plain night, before and after. The machine had a load of 40 to 100 on 32 cores, and like runs differ by up to a third.
Each pair is from single runs, and other work was merged in between. So they show which changes matter, and not much more.

| change | before, µs a hop | after |
|---|--:|--:|
| Sizes are tallied once, and routine changes keep the tally. With running totals in the tables. | 18 | 2 to 3 |
| A record has a checksum and a heading, so a follower checks it without decoding it. | 8.7 | 1.1 |
| A leader that has had only routine changes is *calm*, and skips its other duties. This is a turn without its work, and `next_deadline`. | 8.9 | 5.6 |
| A follower leaves a departing agent undecoded until its verdict. This is decoding, storing and settling at both followers, which now apply records in runs. | 9.7 | 6 to 7 |
| The leader's two states share each resident, and a change is encoded when it is made. | 3.4 to encode | 3.3; no gain was visible in the states either |
| A busy node does not wake a leader for a verdict that nobody awaits, and a calm leader takes no turn after a commit. | | not measured by itself; about 70% of settling moved to the deferred path |
| A small image is traced at about every fifth save, and a step's own garbage no longer forces a trace. | 6.4 | 4.4 to 5.2 |
| A step's writes are one change, and neighbouring rows share one descent of the tree. | 42 for the money visit | not measured by itself |

Instructions do not depend on the load. With `valgrind --tool=callgrind` on `place/benches/hop.rs`, 800 agents, and only the night counted:

| for each hop | `ec7a2887` | after |
|---|--:|--:|
| instructions | 202,400 | 162,900 |
| of those, checking records | 20,400 | under 1,600 |
| saving the image | 31,500 | 19,300 |
| the interpreter, which others changed | 57,700 | 52,500 |
| allocations | 72 | 64 |
| calls of `memcpy` | 330 | 256 |
| bytes of records | 5,492 | 5,644 |

## The result

**The goal of half was missed.** These are three runs of `36027ac2`, which has the node's changes too, on an idle machine of 32 cores. Each is `waypoint night --nodes 3 --state 4KiB --places 600`
for 3 or 4 seconds, built without link-time optimisation. Such short nights include their own start and end. Every answer was right.

| | hops/s | µs a hop |
|---|--:|--:|
| plain | 102,300 to 111,000 | 210 to 225 |
| the same with huge pages | 93,800 to 109,100 | 213 to 235 |
| `--hub 0.33` | 45,600 to 48,400 | 254 to 279 |
| `--talk` | 33,500 to 34,500 | 635 to 672 |
| one agent alone, over 12 places | 853 to 957 | |

Huge pages had saved 6 to 9% in three pairs on the busy machine, and saved nothing here. With a hub, only 12 cores are in use and the hub takes about 16,000 visits a second,
against a goal of 30,000. We did not find out how much of its time the hub spends running, and how much waiting between runs.

## What it trades

- **A record is no longer decoded at the door** ([28](28-owners-and-fuzzing.md)). The checksum catches more accidents than decoding did, such as a changed digit in a row. But a peer that
  has a node's key, and computes the checksum over nonsense, can now stop a place's replicas. It could already do so with a well-formed record that decides an offer twice.
  So could a leader with a bug in its encoding, which every test with a follower would meet first.
- **Images carry about 100 bytes more garbage.** [90](90-what-a-hop-costs-its-places.md) dropped the same idea for that reason. We keep it because the save is on a busy place's one thread and the bytes are not,
  and because the working visit traced its image at every step, for 20 µs.
- **A source learns of a verdict up to 100 ms late,** on a busy node only. The record of the verdict was allowed to wait that long anyway.

## What we did not build

| | why not |
|---|---|
| One state at the leader | Applying to the committed state is 3 to 8% of a hop. But checkpoints, snapshots, results, inspection and clients' reads all need that state, and would have to undo records to get it. Applying to it late, in runs, would save half of that by our estimate. |
| The committed state adopts the speculative one's tables | It saves ten writes, and makes each later write copy its path. We estimated no gain. |
| Letting agents pass across launches and letters | At a busy place about half of the agents are decoded because such a change comes before their verdict. That is 1 to 2 µs. Each of those changes would have to be proved blind to the agents for ever, or replicas would differ. |
| A busy place's cheap steps on a worker | They conflict, so they would form one series at a time, and the place would wait for each round trip. It needs series that follow one another without coming back. |
| Reusing a machine's buffers | A step allocates them from the thread's cache. Only the stack was regrown each time, and it now begins large enough. |
| Rarer collection of `jemalloc`'s thread caches | 18.6 to 16.9 µs in the allocator, in one pair. That is within the noise. |

## Tests

The first planted bug, which let a refused agent vanish within a run, was not caught by 290 seeds of the simulator, nor by the first transcript that we wrote for runs.
The simulator does catch a follower that leaves passing agents out of other changes, at its first seed. The random test in `routine.rs` catches both, and a verdict that is matched to the wrong channel.
