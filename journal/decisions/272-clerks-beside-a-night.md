# Clerks beside a night

## The problem

Beside money visits, clerks at the busiest depot had a p99 of 140 to 190 ms. The goals are 25 to read and 50 to write. **Both are still missed** while a night runs flat out.

## The changes

- A small read uses the committed state, so it waits for heartbeats but for no record. It leaves a calm leader calm.
- Workers have a lower priority, and the node's other threads ask Linux for a time slice of 0.5 ms, which lets them interrupt a worker when they wake.
  Beside two loops on one core, a sleeping thread's p99 to wake fell from 6.6 and 7.8 ms to 0.11 and 0.12 ms. This takes one `unsafe` system call.
- A series for which a writer waits goes to the front of the pool.
- With bystanders, admission begins at its floor. It used to begin at its ceiling, and agents that have started cannot be taken back.
- A commit is no longer late for the time that the disk takes, the floor is higher, and a few errands no longer halve a night's share of the limit.

## Figures

Each row is one night of 5 s on 32 idle cores: `waypoint night --places 600 --visit money --clerks 6000 --errands 50`, built with the profile `quick`. Times are the median and p99, in ms.
The first row had 20 workers a node, a floor of 1,280, and sent every scan to a worker. Each other row changes one thing.

| | hops/s | a commit | reads at the busiest | writes there | errands |
|---|--:|--:|--:|--:|--:|
| | 21,900 | 20 | 50, 195 | 73, 210 | 252, 513 |
| usual priorities and slices | 21,900 | 25 | 44, 156 | 61, 213 | 269, 488 |
| **a quiet place scans inline** | 22,300 | 20 | 36, 96 | 55, 148 | 241, 397 |
| **8 workers** | 24,500 | 17 | 28, 82 | 48, 155 | 200, 405 |
| a floor of 450 | 19,600 | 11 | 16, 49 | 24, 69 | 123, 257 |

The limit stayed at its floor in all of them, so the floor is the real choice. We took 896, between the two that we timed, because the night is the main job.

**Wrong guesses.** We expected priorities to leave commits as quick as on an idle node. They took a fifth off a commit, and nothing that we could see off a request.
We also expected clerks to gain if no scan ran on a replica's thread, and they did not.

A sync took 4 ms of those 20. We did not trace the rest. A commit passes about a dozen threads, and shares its connections and its log with images of up to 4 MB.

## A request's cost

It takes about 350 µs of the nodes' CPU on a busy host: 170 in HTTP and the network, 140 on the node's thread with its replicas, and 35 in the log. Only the review of a leader's duties was taken out of that.
