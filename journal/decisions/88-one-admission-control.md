# 88. One admission control

## The problem

Four things delayed launches, and each had been added for one failure ([42](42-overload.md), [48](48-wide-area.md)). A home had an allowance for
each 20 ms, which fell to zero when its node was *saturated* and then doubled. A second gate shut when the node was *congested*, at twice that load.
Each of the two had its own trickle, so that small jobs could still start. A fourth rule paced launches into places that were over half full.
Nobody could say from the code how fast a home would start launches at a given load.

## What we chose

The allowance and the second gate both existed because the signal came late: a launch counted only when its first hop had been committed and
offered. So **a launch now counts from the moment that it starts**, and with that lag gone, one rule is enough (`place/src/leader/admission.rs`).
A home leaves a gap between two starts. The gap is zero below half of the limit on agents under way, and doubles sixteen times between there and
the limit, where it is the old trickle. Filling a crowded place only sets a least gap.

The host passes a place one number, the load of its thread as a percentage. Nothing is shared between threads, and a hop changes only its own place's count.

| option | |
|---|---|
| Start while the count is under the limit, like a window | The simplest. But whichever home next gets a turn takes all the room, so a small job at a quiet home waits on luck. Not built. |
| Each place watches only the delay of its own verdicts, as CoDel does | It needs no sum at all. But on slow disks or few cores every delay is over any fixed target, and the cluster would run at the trickle. Not built. |
| A larger limit over a wide area, in place of the transit time | It would queue 13 s of agents on a link of 10 Mbit/s. Not built. |
| **A gap that grows with the load** | Every home gets the same rate, and one that has started nothing lately starts at once. |

What counts is as before. An agent bound for a silent place does not, and one bound for an impaired place counts a thirty-second. Over a wide area an
offer counts after 150 ms, which now uses its retry timer and needs no table of cohorts. A first hop counts at once there, or the lag would be back.

## Figures

Three nodes and 600 places, before and after alternately, with no violation in any run. The 32 cores were shared with builds, at a load of 15 to 700,
so only the first row's rates mean much. The simulator's wide-area trials pass with their limits unchanged (starts take 57 to 60 ms at the 99th percentile).

| | before | after |
|---|---|---|
| 4 KiB, hops/s | 25,826 · 25,368 · 24,357 | 25,738 · 25,493 · 24,083 |
| 4 KiB with 20,000 in flight, hops/s | 28,748 · 22,660 · 22,112 | 34,861 · 30,425 · 23,490 |
| its µs of CPU a hop | 164 · 166 · 164 | 136 · 142 · 168 |
| its longest hop, s | 0.7 · 0.9 · 0.7 | 0.7 · 0.7 · 1.3 |
| its peak memory, GiB | 1.46 · 1.45 · 1.41 | 1.61 · 1.61 · 1.55 |
| `mix`, µs of CPU a hop | 276 · 765 · 297 | 335 · 254 · 275 |
| `mix` with 10,000 in flight (one run): hops/s, longest hop, memory | 8,290, 3.2 s, 2.1 GiB | 11,951, 5.5 s, 2.4 GiB |

Under overload the load settles between half and all of the limit, where it used to swing around the half. So more agents are under way, which costs a tenth more memory.
