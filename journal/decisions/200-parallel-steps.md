# Steps that run side by side

## The problem

With `--visit integer`, three nodes on 32 cores made 3,300 hops/s and used a third of the cores. Two of three such nights did not end in 40 s. A step that outlasted its
turn began again on a worker. If it then met a conflict it ran a third time, under its tenant's only lock, and the gate repeated its scans on the place's thread.

The hottest aisle gets 2.2% of all visits, and those must follow one another. At 60,000 hops/s each may take 750 µs. A trip from a worker to its place and back
passes the node's thread twice, and takes longer than that under load. So any design in which the place hands a lock from one step to the next is too slow.

## The designs

All three share these parts. A step is paused between two instructions and moved. It notes the spans of keys that it reads, and the gate looks those up among the keys written since its copy
was made. Steps that wait for the same rows leave as one *series*, in which each sees the writes of those before it, so the trip is paid once for up to 64 steps.

| design | a step waits in a lane | hops/s | CPU a hop, µs | hop time, p99, s |
|---|---|---|---|---|
| optimistic | after a conflict of its own | 18,900 · 19,400 · 19,500 | 1,220 · 1,210 · 1,245 | 1.0 · 1.0 · 1.0 |
| locking | for every range that it reads | 22,300 · 22,500 · 21,600 | 1,047 · 1,050 · 1,121 | 0.8 · 0.8 · 0.9 |
| **the mixture** | for a range that has had a conflict in the last 2 s | 20,100 · 22,000 · 21,900 | 1,142 · 1,062 · 1,107 | 1.9 · 1.6 · 1.6 |

These are alternating nights of four seconds, with three nodes, 600 places and the `quick` profile. The plain night made 72,000 hops/s at 320 µs on that machine.
Commit b9b26ae9 has all three designs.

Locking is as good as the mixture on this night, or slightly better, because every visit writes what it scans. But nothing tells a reader from a writer at the scan. Under locking, steps that all read one
price list and write elsewhere would run one at a time. We did not time that, and chose the mixture for it.

Not built: workers that commit into a shared structure by themselves. That needs no series, but a replica's outputs would no longer depend only on its inputs, and the simulator relies on that.

## What it gained by itself

Before rows became cheaper, alternately with the commit before:

| | before | after |
|---|---|---|
| working visits, hops/s | 3,300, and twice about 4,500 when stopped | 10,800 · 10,700 · 10,800 |
| plain night, hops/s | 71,900 · 80,600 · 73,900 | 75,300 · 73,800 · 72,100 |
| its CPU a hop, µs | 327 · 298 · 319 | 320 · 327 · 331 |

Pausing, spans and series were not timed apart. The goal of 60,000 hops/s at 450 µs is missed. The profile is flat: a scanned row costs about 3 µs in parsing, allocation and copying,
which bounds both the cores and the hottest aisle.

## Details that mattered

- **Fuel that is given in strides was not counted as spent,** so the backstop would have taken a busy step for a hung one. A transcript found it.
- **A step in a series may fail because of a write that is then discarded.** So the steps after a discarded one all run again, and a failing step keeps its reads.
- **A paused step has read the clock.** If it went on with a newer copy, it could see rows from its own future. So it keeps its copy, and one that waits in a busy lane begins again, which costs a restore.
- **A builtin cannot be paused.** One call that overdraws its tier by much still begins again as a long step, and loses at most 9 million units of fuel.

## What remains of H9c

A step that reads a row, computes for 20 s and rewrites it cannot commit if a client has meanwhile been told that its own `add` to that row succeeded. No order of the two explains both answers.
So either the client waits or the step starves, in any design, and the client still waits for the last try. A step that writes no row and sends no message now never conflicts at all.
