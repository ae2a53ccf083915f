# 961. A build that is optimised from a profile

## The problem

The night's profile is [flat](950-a-cheaper-visit.md): no one function is worth much. So a gain has to come from all of the code at once, and the compiler can lay that out better if it knows which branches are taken.

## The options

| option | verdict |
|---|---|
| Store a profile in the repository, and use it in every release build | A profile goes stale with every change, and nothing would show that. It is also a large generated file. Not built. |
| **`benches/optimise` trains a build, and then builds again** | It took 18 minutes on 32 cores, beside another build. A release build takes 7. It needs `llvm-profdata`. |

The training runs four short nights on small nodes and on large ones, an agent that invoices parcels, and the conformance programs. None is a night that is timed below, but the nights use the same agents with other options.
So other programs may gain less.

## Figures

Three rounds on 32 cores. Each ran release 0.3 (b09fd284), then this round's release build, then the same source optimised. No night had a violation or a failure. All had 600 places.

| night | | 0.3 | release | optimised | optimised over release, by the medians |
|---|---|---|---|---|--:|
| the scaled real night | hops/s | 5,992 · 6,232 · 6,243 | 31,209 · 31,125 · 34,082 | 39,908 · 39,212 · 38,991 | 1.26 |
| | µs a hop | 1,897 · 1,754 · 1,771 | 786 · 780 · 739 | 617 · 619 · 624 | 0.79 |
| | p99 of reads at the busiest depot, ms | 12 · 9 · 9 | 18 · 20 · 19 | 18 · 18 · 16 | |
| | p99 of writes there, ms | 54 · 46 · 58 | 91 · 103 · 128 | 98 · 111 · 87 | |
| | p99 of errands, ms | 205 · 145 · 156 | 309 · 305 · 402 | 296 · 431 · 312 | |
| `--state 4KiB --seconds 10` | hops/s | 121,821 · 117,644 · 120,347 | 121,933 · 121,168 · 121,443 | 152,275 · 149,657 · 151,224 | 1.25 |
| | µs a hop | 199 · 203 · 201 | 199 · 199 · 199 | 153 · 153 · 153 | 0.77 |
| `--state mix --nodes 16 --seconds 10` | hops/s | 79,321 · 76,283 · 74,456 | 70,764 · 69,175 · 78,477 | 93,563 · 90,504 · 91,742 | 1.30 |
| | µs a hop | 281 · 287 · 291 | 295 · 303 · 280 | 232 · 233 · 234 | 0.79 |

The scaled real night is `benches/within 16G waypoint night --places 600 --state mix --visit money --total-rows 20000000 --clerks 6000 --errands 50 --seconds 25`. It has a fifth of the rows, no sleepers and no crashes, so the full night will be slower.

**By itself the profile saves 21 to 23% of a hop's CPU, and gives a quarter more hops or better.** It does not shorten the clerks' waits, since the night then runs faster. Their writes and the errands wait about twice as long as beside release 0.3, which made a sixth of the hops.

Without it, the release build is level with 0.3 in plain hops, and 7% slower on 16 nodes by the medians. Those ranges overlap, and we did not look for a cause.

## The release build before these changes

79d1f064 had tickets, and none of journals 940 to 952. It ran alternately with release 0.3 on like hardware, with the scaled night launching for 12 s and no limit on memory, and the others for 6 s with 4 KiB.

| hops/s | 0.3 | 79d1f064 |
|---|---|---|
| the scaled real night | 6,753 · 7,716 · 7,757 | 18,716 · 32,882 · 26,565 |
| plain | 109,126 · 118,170 · 122,117 | 111,826 · 121,141 · 96,811 |
| `--visit money` | 16,609 · 16,882 · 17,321 | 45,267 · 44,267 · 41,982 |
| `--postgres` | 5,671 · 5,630 · 5,464 | 5,440 · 5,822 · 5,700 |

In alternating runs built with `--profile quick`, the real night made 29,288 · 29,441 · 27,781 hops/s in release 0.2 (`ca691e6b`), and 28,127 · 26,397 · 28,594 at `8669fb9b`. That is 0.96 of release 0.2.
