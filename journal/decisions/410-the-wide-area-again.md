# The wide area again, with bytes that no node has seen

## The problem

The figures of [302](302-slow-links.md) were from before its last three fixes. And its three large agents carried the same bytes all night, so after one tour every node had their chunks.
Their hops then beat the floor, which says nothing about an agent's first visit.

All figures are from `benches/wan/trials.py` at `264e7902`, built with the profile `quick`. Every answer was right. [docs/performance.md](../../docs/performance.md) has later ones.

## The same trials

Three rounds on 32 idle cores, with eleven trials at once. Times are in ms.

| | runs | median, near | median, far | p99, the worse | longest |
|---|--:|--:|--:|--:|--:|
| `beside`, CUBIC and BBR | 6 | 38 to 40 | 70 to 71 | 206 to 226 | 531 to 1,461 |
| `64KiB`, CUBIC and BBR | 6 | 80 to 83 | 136 to 138 | 352 to 519 | 873 to 2,089 |
| `slow` | 3 | 38 to 39 | 70 to 71 | 211 to 254 | 766 to 1,317 |
| `region` | 3 | 41 to 44 | 74 to 76 | 360 to 461 | 1,197, 2,343 and 2,928 |

`mix --rate 25` reached 85% to 93% of what the links allow, in six runs. One of those took a peer for dead twice, with no change of leader.
An idle cluster took none for dead in ten minutes, on a crowded machine.

## New bytes on every hop

With `TRIAL_NEW_CARGO=1` a large agent drops its cargo at each stop, and makes another. One run of each, on the crowded machine:

| a hop of 4 MB, median, ms | near | far |
|---|--:|--:|
| the floor | 693 | 723 |
| the same bytes | 187 | 381 |
| new bytes | 833 | 1,292 |

Small hops beside three such agents had a p99 of 254 ms. So both goals hold without the cache, and the published figures now use new bytes.

## What still misses

With a whole region on 10 Mbit/s, the longest of 15,000 small hops is sometimes over 2 s. We guessed that TCP's timeouts were doubling after repeated losses, since 0.3 + 0.6 + 1.2 s would fit.
A first run with new bytes had taken just those 2.3 s. We set `tcp_thin_linear_timeouts` in every host, which a node could also ask for on its own sockets. Six runs of each, side by side on the crowded machine:

| | the longest small hop of each run, s |
|---|---|
| as it is | 1.2, 1.2, 1.4, 1.4, 1.4, 2.0 |
| linear timeouts | 1.5, 1.6, 1.7, 1.9, 2.2, 5.6 |

The guess was wrong, and nothing was changed. A whole image takes 3.3 s to cross such a link, so the longest may be small appends that wait behind an image which was not preloaded. That has not been traced.

The near medians lie on their limits: 1.25 times the floor for 4 KiB, and twice for 64 KiB. When hosts chose their own TCP, CUBIC gave 34 and 162 ms, and BBR 38 and 76. So BBR costs a small hop about 4 ms, and saves a larger one far more.
