# 1202. The scaled night after the fixes to memory, the store and the clock

**The runs show no change in speed.** Several fixes lie on a hop's path: the lock on linked programs, invitations for large cargoes, and purges of a busy store. These are alternating runs of 22a3c9ae and fd932148, both built with `cargo build --release`, on 32 EPYC cores. The commands are those of [the manual](../../docs/performance.md#todays-rates). Every answer was right.

| | | 22a3c9ae | fd932148 |
|---|---|---|---|
| the scaled real night | hops/s | 30,264 · 35,547 · 30,852 | 38,220 · 32,796 · 29,570 |
| | µs a hop | 778 · 700 · 765 | 656 · 727 · 778 |
| | p99 of reads at the busiest depot, ms | 34 · 27 · 32 | 24 · 25 · 30 |
| | p99 of writes there, ms | 196 · 120 · 107 | 99 · 105 · 114 |
| | p99 of errands, ms | 693 · 412 · 488 | 398 · 620 · 563 |
| the plain night | thousands of hops/s | 100 · 107 · 84 | 116 · 96 · 105 |
| | µs a hop | 223 · 212 · 244 | 200 · 236 · 215 |
| core-seconds that the host withheld | | 34 · 10 · 63 | 1 · 25 · 44 |

The rates follow the host's noise, so a difference of a few percent could hide in them.
