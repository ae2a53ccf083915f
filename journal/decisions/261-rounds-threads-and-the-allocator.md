# 261. Rounds, threads and the allocator

## The problem

At 10,000 hops/s a packet cost about 100 µs, and a sync about 250. Three nodes never paced their rounds. In a profile of money visits on a busy machine, the allocator and page faults took 12%.

## What we measured

The method is that of [260](260-followers-on-standby.md). The first table is of `837626f0`, at 40,000 hops/s.

| | CPU a hop, µs | p50 of a hop, ms |
|---|---|---|
| no pacing | 334 · 338 | 6.5 · 6.2 |
| rounds at least 0.45 ms apart (`392ce928`), as in the rows below | 310 · 301 · 301 · 291 | 9.3 · 9.1 · 8.9 · 8.7 |
| 0.9 ms apart | 304 · 292 | 10.6 · 10.3 |
| three threads for replicas, and not ten | 277 · 284 | 10.3 · 10.1 |
| batches of at least 96, and not 32 | 265 · 263 | 13.4 · 13.4 |
| one network thread | 291 · 289 | 8.1 · 8.1 |
| no threads that prepare the log, and so nearly twice the bytes | 282 · 276 | 9.3 · 9.2, and twice the p99 |

At 10,000 hops/s pacing took a hop from 640 µs to about 495, and from 2.7 ms to 5. So CPU is saved almost only by making hops wait.

The second table is of `1bbe553c`, merged with that hour's scheduler of steps. Its first row has all the changes, and each other row differs from that in one. Money visits had 6,000 clerks' requests a second.

| CPU a hop, µs | money | flat out | at 40,000 hops/s |
|---|---|---|---|
| all changes | 1,130 · 1,093 | 217 · 217 | 302 · 297 |
| no pacing, even when short of CPU | 1,172 · 1,105 | 220 · 218 | |
| an arena for each thread, and caches trimmed every 64 KiB | 1,099 · 1,124 | 213 · 221 | 305 · 304 |
| the transport shares its threads with HTTP | | 216 · 218 | 297 · 294 |
| huge pages | 1,125 · 1,079 | 201 · 225 | |
| batches of 12 to 64 | | 217 · 224 | 338 · 339, with a p50 of 4 ms and not 5 |

## What we chose

- **A node with few peers paces its rounds only while it uses over half its cores.** Otherwise the CPU is spare, and the latency is not. The gain is 1 to 4% on money visits, which is near the noise.
- **Four arenas, and caches trimmed every 2 MiB.** On a busy machine that saved about 4% of a profile. On the idle one the CPU is within the noise, but the largest node peaked at 706 and 731 MiB against 810 and 845.
- Threads of its own for the transport (`20cb0725`) gained nothing, and were removed.
- Resizing small blocks by copying (`181e047b`) gained about 1% of a profile. It needed `unsafe`, and was removed.

## What is left

The saturated nights of 32 cores all used 21 to 25 of them, whatever the workload. We do not know why. One guess is that Linux looks less hard for an idle core as the machine fills, so that threads which sleep briefly queue beside idle cores.
