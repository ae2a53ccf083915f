# A log of our own

## The problem

`raft-engine` ([12](12-log.md)) panicked on a full disk, stalled commits behind its purges, restarted slowly, let logs grow to
gigabytes, and capped a batch at 2 GiB. Each workaround made the adapter longer, and none could be run against a disk that tears writes.
**The last commit that uses it is `d3bb78a`.**

## The design

- **The log is an ordered map, not many Raft logs.** Every write comes down to putting items and removing ranges of keys. So an old
  entry can be copied forward by itself, in any order, which is exactly what the engine got wrong beside a new leader's writes.
- **A segment's salt is in its name.** Renaming a file empties it, with no header to tear, and an agent cannot forge a frame in its cargo.
- **Each frame names the floor**, the oldest frame still needed. Removals and renamings then need no order and no sync of their own, and
  a missing first file is noticed.
- **Frames are whole blocks**, so a torn write cannot spoil a synced one, and they can be written with `O_DIRECT`. The price is 2 KiB a sync.
- **One thread does everything**, a segment at a time, so there is no race to get wrong and a seed replays.
- Files are not written in advance, for hundreds of idle processes may share a disk. A file grows 256 KiB ahead on its first use.

## The comparison

`waypoint night --nodes 16 --places 600 --in-flight 500 --seed 1`, the two binaries in turn, on 32 cores that other work also used. These
are all the runs, in pairs. They last from 5 to 29 s, so much of each is our first pass over new files.

| state, agents | load average | hops/s, engine | ours | CPU µs a hop, engine | ours | p99 ms, engine | ours |
|---|---|---|---|---|---|---|---|
| 4 KiB, 4,000 | 41 to 48 | 17,350 | 18,770 | 287 | 283 | 62 | 55 |
| 4 KiB, 10,000 | 78 to 85 | 14,409 | 12,308 | 308 | 287 | 86 | 105 |
| 4 KiB, 8,000 | 41 to 43 | 43,769 | 30,566 | 286 | 286 | 24 | 53 |
| 4 KiB, 8,000 | 44 to 48 | 42,787 | 26,209 | 284 | 287 | 25 | 64 |
| 4 KiB, 8,000 | 38 to 39 | 46,935 | 58,176 | 287 | 254 | 23 | 16 |
| 4 KiB, 8,000 | 39 to 40 | 51,340 | 57,522 | 261 | 253 | 20 | 17 |
| 4 KiB, 8,000 | 39 to 40 | 48,020 | 53,777 | 274 | 242 | 48 | 20 |
| mix, 3,000 | 53 to 58 | 9,650 | 10,741 | 464 | 442 | 114 | 108 |
| mix, 3,000 | 64 to 76 | 5,451 | 8,772 | 567 | 426 | 267 | 148 |
| mix, 3,000 | 46 to 48 | 23,019 | 22,888 | 510 | 466 | 63 | 58 |
| mix, 4,000 | 37 to 40 | 23,237 | 22,035 | 426 | 386 | 54 | 54 |
| mix, 4,000 | 40 to 44 | 14,894 | 17,417 | 433 | 393 | 82 | 87 |

The third and fourth pairs ran while we were compiling and testing, so we ran three more while we were not. That may explain them, but
it is not proved. The noise is as large as the difference, and nothing here is near the 1.8 times of the spike. What holds is a little
less CPU: from none to 12% at 4 KiB, and from 5% to 25% on the mix. Ours reports more bytes, 20 to 26 KB a hop against 18 at 4 KiB, and 56 to 61
against 54 on the mix. That is padding, growing ahead, and copies, which the engine's figure left out.

We kept ours, less for its speed than for what it does on a bad disk. Not measured: the time to restart, `O_DIRECT` against the cache,
and a run of minutes on a quiet machine.

## A full disk

A leader cannot apply what it has not synced, so a node whose writes wait would hold up every place that it leads. Teaching Raft's every
path about that looked risky. Instead the node falls silent, which the protocol already survives. Before it comes to that, a node that
is short of room says so in its packets, and its places move to other replicas: to refuse arrivals while two replicas have room would
have been the same hold-up, more politely.

## The evidence

- A simulated file system keeps, loses or garbles each unsynced sector, keeps or loses each renaming, and fills up. 10,000 seeds of 12
  crashes each read back a state that they were allowed to.
- 20,000 seeds of flipped bits, moved blocks and lost files: about 7,100 were reported as damage, and the rest read back right, or as an
  earlier state where a file was cut short or lost.
- 600 seeds of the cluster's simulator, 150 of which filled disks: no violation.
- Real processes at 2,000 hops/s, one of them on a 128 MiB `tmpfs`: nearly full, full, restarted while full, freed; then a damaged
  frame on the second node, and no identity on the third. No violation, and no second with fewer than 1,796 hops until the night's end. 45 s
  later the logs had gone from about 40 MB to 1.0 to 1.3 MB.
- Two nights with a kill every 7 s and one of all nodes at once: no violation.

## What went wrong

- The zeros that a file grows ahead by ate the whole reserve, so a log on a full disk could not free its own garbage. A test caught it.
- At first a node set a damaged log aside even when it held the only replica, and would have served the place empty.

## Left for later

Damage costs the whole log, even when only one group's checkpoint is unusable. Damage found while copying forward stops the node, and it
is the next start that recovers. `status` shows a node with a full disk as down, and only its own log and API say why.
