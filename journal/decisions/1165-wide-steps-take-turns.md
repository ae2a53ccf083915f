# 1165. Wide steps take turns

## The problem

[Each reading takes a microsecond](1060-a-microsecond-for-each-reading.md) of its place, so a place has a million readings a second. That is the limit here. An attempt that fails wastes its microseconds, and nothing limited the attempts ([CE12](../bugs/CE12-steps-that-read-the-time-often-stall.md)).

## The options

Only the last was built.

| option | verdict |
|---|---|
| Readings that are closer together | A `datetime` has only whole microseconds. |
| A ticket of its full width for each step that runs again | A hundred of those put the place's time 300 ms ahead, and the leader then takes its clock to have been put back. |
| **The same, but such steps wait in a queue that moves as fast as the time** | Chosen. |

## The rule

A step is *wide* if it reads the time over 64 times. If the gate finds it late or early, `Spans::plan_rerun` gives it the next turn. Turns are a quarter longer than their tickets, which leaves room for other steps.
Its next ticket is as wide as it has needed, up to 10 ms, unless that ticket would begin so late that the step is blocked anyway. A wider step still claims its span, but no longer against a crowd.

## What it gains

Three nodes on 8 cores of a busy machine, one run each. 100 agents take 20 steps each. The fix is a debug build, and the others are optimised.

| readings in a step | the limit | release 0.4 | before | after |
|---|--:|--:|--:|--:|
| 1 | | 0.39 s | | 0.49 s |
| 1 to 300, and a write | 0.16 s | 0.43 s | | 0.44 s |
| 1 to 3,000 | 1.34 s | 0.39 s | over 100 s | 1.71 s |
| the same, and a write | 1.34 s | 0.39 s | | 1.65 s |
| 3,000, and a write | 6.0 s | 0.59 s | | 7.03 s |

So a program that reads the time millions of times at one place stays slower than in 0.4, where its readings were all the same. Only giving up unique readings would change that.
Other steps pay one more lookup in the table of steps that have been attempted. The plain night cost 172, 174 and 173 µs a hop before, and 168, 180 and 172 after.
