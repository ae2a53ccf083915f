# The real night, with cheaper hops and visits

## The question

What limits the real night on 32 idle cores, when its tables do not fit in memory? Our own machine is too busy to say. One borrowed machine is enough.

## What it showed

These are single runs of 2ff74aaa, with three nodes, 600 places and the mix. None had a violation.

| money visits | hops/s | CPU a hop, µs | longest hop, s |
|---|--:|--:|--:|
| alone | 25,000 | 964 | 8.7 |
| with clerks and errands | 17,700 | 1,235 | 0.3 |
| with 15 million rows | 19,700 | 1,213 | 20 |
| with clerks, errands, 40 million rows and 100,000 sleepers | 14,400 | 1,605 | 3.2 |

In the last, steps took 30% of the machine, of which scans of files took 8. The rest of the replicas' work took 17%, HTTP with the client 8, compaction and flushes 6, and the transport 5. **A fifth was idle,** in every night that ran flat out.

We suspected the kernel's placing of threads, and changed that from outside, in nights of a few seconds with clerks:

| step workers | thousands of hops/s |
|---|--:|
| as they are | 19.4 |
| at idle priority | 18.6 |
| each bound to one core | 20.6 |
| both | 21.8 and 22.2 |
| on cores of their own | 20.2 |
| each node on a third of the cores | 19.3 |

Without clerks, binding gained nothing, and the idle time stayed. So the workers' queue runs dry. Huge pages gained nothing either.
One night with both changes ended without its report, and our script had dropped its standard error. Eight more with both were right.
