# One record for a working visit, and no wasted attempt

## The problem

Money visits made 16,400 hops/s on 32 cores, with a p99 of 2.2 s a hop and a quarter of the machine idle. This is a profile of that commit, on eight cores of a busy host, where a hop took about 1,550 µs.

| | µs a hop |
|---|--:|
| workers: the interpreter and JSON 475, scans 55, saving 32, the rest 55 | 615 |
| replicas: inline attempts 95, the gate and the draft 50, decoding 80, applying 100, deltas 15, Raft and the rest 140 | 480 |
| flushes and compaction | 210 |
| the network | 120 |
| the log | 80 |
| the node's own thread | 70 |

So scheduling itself was a small part. But it made work for the other parts. A visit that went to a worker stored its agent as it arrived, and then a delta, in a second record if the step took over 8 ms or the place was busy.
A range got its lane only after a step had been thrown away, and lost it every two seconds.

## The record

| option | |
|---|---|
| Replace the arrival in the open record when the step is back | A busy place has proposed that record by then. Not built. |
| Run more steps inline, whatever else waits for the thread | 10,400 hops/s against 9,300, in one run each on a starved host. The busiest place's thread went from 35% to 67% busy. Not kept. |
| **Run the step first, and decide the offer when it is back** | A step changes nothing, so it can be dropped if the verdict is then a refusal. After 250 ms the offer is decided without it. |

At most 1% of a money night's visits now store their arrival, on an idle host. The others are routine changes, as plain hops are.

The simulator's workers seldom take 250 ms: a bug planted on that path was caught by 2 seeds of 1,500. So we also ran 1,007 seeds with a patience of 2 ms, which all passed. Transcripts cover it in CI.

## The lanes

[Journal 200](200-parallel-steps.md) rejected locking every range, because a scan does not show whether its step will write. A tenant's earlier steps do show that.
If most of its last eight wrote into the range that they first scanned, the next ones queue for theirs. Conflicts in a money night are now under 1 in 2,000 steps. We did not count them before.

## A failure

The first version made hops wait for up to 20 s. A place has 64 series under way, and lanes took every free one ahead of the steps that had no lane.
Lanes also took turns whatever their backlog, and a visitor's whole image counted against its tenant's 4 MB of uncommitted steps. We found these by reading, and changed them together.
The place and the pool now both serve the oldest step first, and the longest hop was 0.9 s.

## A wrong guess

We expected more workers than cores to fill the idle time. Each figure is from one night of 5 s with clerks, on three nodes of ten cores.

| workers a node | hops/s | CPU a hop, µs | a series waits for one, ms | a commit takes, ms |
|--:|--:|--:|--:|--:|
| 20 | 21,900 | 1,117 | 0.7 | 20 |
| 20, at the lowest priority | 23,500 | 1,064 | 2.8 | 20 |
| **8** | 24,500 | 1,014 | 5.4 | 17 |

## What remains

The nodes use 25 to 27 cores of 32. With no clerks, the busiest place's replica was running for 84% of the time at 26,500 hops/s, including its waits for a core.
That is about 210 µs a visit, which would stop the night near 31,000 hops/s. The place's own work is far less: on eight cores of a quiet host,
`--visit integer --no-compute --hub 0.5` made 21,500 hops/s at 322 µs in one run, with up to half of them at one place. A leader then took about 60 µs a visit, of which lanes and the check of reads took 4.
We did not find why a full machine makes the same work so much slower.

The changes to the record and to the lanes were not timed apart.
