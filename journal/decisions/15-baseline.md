# 15. The baseline

All later speed is measured against commit `34ad42f`, the first at which the whole night ran. Nothing had been tuned.

```
waypoint night --agents 20000 --places 600 --nodes 16 ...
```

Release build; three replicas, real syncs, TLS; 4,096 agents in flight; about 700,000 hops a run, on new data each time. The
machine was a 32-core AMD EPYC that ran nothing else, with all 16 nodes and the checker on it, and one disk. Three runs of each,
in the order in which they ran. **No run had a violation or a failure report.**

| night | hops/s | CPU a hop, µs | disk a hop, KiB | longest stall, s |
|---|---|---|---|---|
| `--state 4KiB --shape blob` | 69,459 · 56,833 · 62,536 | 274 · 261 · 235 | 20.2 | |
| `--state mix --shape blob --crash-every 10` | 23,098 · 20,091 · 21,433 | 533 · 533 · 491 | 63 to 67 | 1.75 · 2.31 · 1.92 |
| `--state mix --shape records --crash-all-at 8` | 18,725 · 15,399 · 17,934 | 589 · 649 · 560 | 64 to 77 | 8.19 · 8.86 · 8.53 |

The last row's stall includes the 5 s for which every node is down. With 4 KiB a hop cost 0.015 to 0.019 syncs, 0.6 to 0.7
packets and 16.5 KiB on the wire, and its p99 at this top rate was 144 to 169 ms.

On the development machine (32 cores, a different host), one run each: 80,232 hops/s at 182 µs for 4 KiB; and 21,881 hops/s for
`mix` of `records` with a kill every 10 s, whose longest stall was 2.9 s.

## What it says about where to go

- The 4 KiB night writes about 1.2 GB/s and the `mix` about 1.4 GB/s, while fewer than half of the cores are busy. So the disk
  is the likely limit of both. That is an inference: the disk's own bound was not measured in these runs.
- A 4 KiB agent's image is about 5.4 KiB with its route and findings, and three copies of it are 16 KiB of the 20.
- These runs last 10 to 45 s. They say nothing of a rate held for minutes.

## A wrong guess

The first nights ran on a machine that was also building seven other things, at a load of 55 to 80. They gave 4,000 to 7,000
hops/s and stalls of up to 52 s, and we looked for a fault in catching up. Two real ones turned up (a restart read the log once
for each group, and logs grew to gigabytes), but most of the gap went away with the load. A starved node does hold elections
that it need not.
