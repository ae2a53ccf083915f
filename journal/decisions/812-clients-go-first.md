# 812. Clients go first

## The problem

With [tickets](810-tickets.md), a series keeps its lock while it waits for its turn. Clerks' writes at the busiest depot waited for those locks.

## The options

The prototype's figures are for writes at the busiest depot, with 4,000 requests a second, on 8 busy cores.

| option | median, ms | p99, ms |
|---|---|---|
| Marks, at 23% fewer hops/s | 32 · 28 | 91 · 75 |
| Tickets alone | 34 · 36 · 36 | 113 · 124 · 104 |
| A client goes before a series whose first step has met no conflict | 27 · 29 · 30 | 88 · 87 · 94 |

About 0.5% of steps then ran again. But a step that has met a conflict goes to the back of its lane, so the next series was a first try again. A client that kept writing could have wasted one series for each step in the lane.
A transcript showed that. **So a client goes first only until the lane has had a conflict.**

The final code had two runs each, alternately, with 60 places and 1,500 requests a second, on a machine whose load was over 100 on 32 cores. The times there are mostly noise.

| | steps that ran again, of 55,000 | µs a hop | p99 of those writes, ms |
|---|---|---|---|
| Tickets alone | 106 · 311 | 777 · 819 | 1,547 · 1,732 |
| Clients go first | 638 · 376 | 835 · 809 | 881 · 595 |

Reads, which wait for no lock, improved as much in those runs. So they do not show a gain, and the prototype's figures are the evidence.
