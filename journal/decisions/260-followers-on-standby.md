# 260. Followers on standby, and fewer runs of a replica

## The problem

Below saturation a place sees one hop at a time, so each message costs a whole run of its replica, from cold memory. Counting from the source, a hop caused about seven runs: the arrival, the partner's append, the commit,
the verdict, the partner's timeout, and a share of the lazy follower's tick, append and acknowledgement. The timeout had been withdrawn, but its timer still ran the replica.
At 10,000 hops/s, replicas' threads took 220 of 595 µs in a profile, and the node's thread 169, about half of it in replicas too.

Flat out, a hop cost 288 µs in a profile against 197 at `f37bc3b1`. Of the difference, 55 µs were on the replicas' threads, 12 on the node's, 9 in flushes and compactions, 7 in the network and 5 in the log.
We found no single cause on the node's side.

## What was built

- The node's thread stores and acknowledges an append that continues a steady follower's log, and answers its heartbeats. The follower runs after 250 ms or 256 KiB, and gives Raft all of them as one append.
- A lazy follower's acknowledgement waits for the leader's next run. It carries its time of arrival, or the follower would seem slow.
- A withdrawn deadline causes no run.
- A steady replica skips recovery, elections, transfers and exclusions.
- The log's index is an array for each group, and the watermark a hash map. Their tree searches had taken 2 to 4 µs a hop.

Raft is not bypassed: it still sees every entry, and an assertion stops the node if it refuses one. The simulator catches an acknowledgement that leaves before its sync in its first seed.

## What it gains

All figures here and in [261](261-rounds-threads-and-the-allocator.md) are from nights of 3 s with three nodes, 600 places and 4 KiB, built with the profile `quick`, on an idle machine of 32 cores.
One binary (`837626f0`) ran each variant in turn. Each ran twice, and both runs are shown.

| CPU a hop, µs | without standby | with |
|---|---|---|
| at 40,000 hops/s | 374 · 360 | 334 · 338 |
| flat out | 252 · 251 | 236 · 243 |

The other four changes were in both variants, and were not timed one by one. All five together took a night of 4,000 hops/s from 504 to 470 µs, side by side on an overloaded machine.

We had expected a third. But most of a run's cost is the first touch of the place's memory, and that remains when the run is put off.

With the day's changes to the place, a hop took 217 µs flat out, at 107,000 hops/s, and 135 µs on two cores. **The goals of half the CPU and twice the rate are missed.**
At 40,000 hops/s the p50 was 5.1 ms and the p99 12, where the goal is 6. With a node killed, the longest hop of two nights took 77 and 86 ms, within the goal of 300. Sixteen nodes were not timed.

## Not built

| option | why not |
|---|---|
| Places fixed to threads | [110](110-replicas-on-any-thread.md) built that, and it gained nothing. |
| Images as named chunks | Deduplication takes about 13 µs of a plain hop, and 38 of a money hop's 1,620. That bounds the gain, and it would need a new format for the log. |
| The node's thread releases a leader's offers at the acknowledgement | It would save about 15 µs by our estimate, and one hand-over. But offers would have to be made from the speculative state. |
| `O_DIRECT` | A write of 128 KiB and its sync took 121 and 130 µs of CPU against 160, and about as long. Deduplication needs the page cache. |

A sync that makes its file longer took twice the time, and over twice the CPU, of one that overwrites. So a night's first seconds, while the log grows, are dearer than the rest.

## A program that was never freed

A place of over 1 MiB kept applied entries for ten minutes, in case a replica lacked them. A follower is not always told that all have the last ones, so it kept those, and the programs that they name.
The long time now applies only while a replica leads or misses a member, and is reviewed every 20 s.
