# 1201. The figures of f8aa2996, beside the first release

These comparisons stood in [the manual](../../docs/performance.md), which now has only the latest figure of each night. Its opening describes the machine and the method.

**The host was short of CPU, and one night's rate varies by up to 2.6 times between runs.** On average 3.6 · 1.4 · 2.5 cores were waiting for the host in the three runs of `f8aa2996`, and 1.6 · 1.0 · 1.3 in those of the first release.
The release ran only the group `plain`. Each run of `f8aa2996` had `plain` and `working`. The first added `sixteen` and `faults`, the second `features`, `wide` and `crowd`, and the third `tables` and `neighbours`.

## The plain night

The group `plain` ran alternately with the first release, `f37bc3b1`. Agents have 4 KiB unless the row says otherwise. **These runs show no gain over that release in a plain hop.**
By the medians, the first row is level, the mix is a fifth faster, and the other top rates are 9% to 31% lower. Their ranges overlap, except for one agent alone, which is slower. We cannot tell how much of any difference is due to the host.

| night | | `f37bc3b1` | `f8aa2996` | goal |
|---|---|---|---|---|
| flat out | thousands of hops/s | 112 · 108 · 137 | 46 · 114 · 121 | twice: **missed** |
| | CPU a hop, µs | 202 · 202 · 170 | 294 · 201 · 190 | half: **missed** |
| the mix | thousands of hops/s | 85 · 70 · 63 | 34 · 85 · 88 | twice: **missed** |
| | CPU a hop, µs | 274 · 308 · 302 | 378 · 264 · 249 | half: **missed** |
| 16 nodes | thousands of hops/s | 58 · 74 · 98 | 58 · 100 · 44 | twice: **missed** |
| | CPU a hop, µs | 275 · 195 · 182 | 280 · 207 · 308 | half: **missed** |
| the mix, on 16 nodes | thousands of hops/s | 36 · 56 · 56 | 51 · 85 · 46 | twice: **missed** |
| | CPU a hop, µs | 408 · 295 · 268 | 349 · 254 · 347 | half: **missed** |
| a message on every visit | thousands of hops/s | 44 · 35 · 27 | 16 · 39 · 27 | twice: **missed** |
| a third of the hops to one depot | thousands of hops/s | 56 · 53 · 49 | 47 · 75 · 48 | twice: **missed** |
| two cores, 60 places | thousands of hops/s | 11 · 17 · 18 | 10 · 18 · 11 | twice: **missed** |
| one agent alone | hops/s | 756 · 838 · 873 | 585 · 721 · 568 | 730 to 880, as at `8d0f41d`: **missed** |
| asked for 40,000 hops/s | thousands of hops/s | 39 · 39 · 39 | 38 · 39 · 36 | |
| | p50 of a hop, ms | 6.7 · 11.7 · 5.6 | 12.1 · 5.8 · 19.0 | |
| | p99, ms | 12.3 · 21.8 · 11.4 | 26.0 · 13.5 · 39.4 | 6: **missed** |
| | longest hop at a kill, s (`faults`) | | 0.09 | 0.3 |

The store was to keep 95% of the release's rate, and the wide area's transport 97%. Their costs have not been separated.

The group `counted` ran at `7a5d5bab`, alternately with the untuned first version, `34ad42f6`. Each night had 15,000 agents, and each version its own default number in flight.

| night | | `34ad42f6` | `7a5d5bab` | gain, by the medians |
|---|---|---|---|--:|
| 4 KiB | thousands of hops/s | 20 · 22 · 25 | 106 · 98 · 96 | 4.5 times |
| | CPU a hop, µs | 275 · 261 · 235 | 217 · 230 · 235 | |
| the mix | thousands of hops/s | 15 · 16 · 14 | 69 · 74 · 72 | 4.9 times |
| | CPU a hop, µs | 503 · 439 · 503 | 324 · 312 · 330 | |

Most of that gain comes from using more of the cores. To encrypt, send and sync the bytes of a 4 KiB hop takes 18 µs. We estimate that a whole hop could take 45 µs, or 75 for the mix, so it is four times above its roofline.

## Working visits

A [working visit](../../docs/night.md#the-real-night) scans about 200 rows and changes ten, and one in ten also computes. These are the groups `working`, `sixteen` and `faults`, with the mix.
The goals assume 1 to 5 ms of computing. **The night's loop has a fixed number of turns, which took that long in the first release and now takes about 0.1 to 0.5 ms.**
That is partly because its idiom, `(x * a + b) % m`, has [a fast path](491-remainders-steps-and-records.md) that other arithmetic does not share.

| visit | thousands of hops/s | CPU a hop, µs | on 16 nodes | goal |
|---|---|---|--:|---|
| integer | 34 · 47 · 39 | 651 · 541 · 594 | 40 | 60, at 450 µs: **missed** |
| integer, for 20 s, with a node killed every 10 s | 47, with a longest stall of 0.55 s | 508 | | 60: **missed** |
| integer, with no computing | 35 · 55 · 42 | 560 · 457 · 503 | 42 | 80: **missed** |
| money | 39 · 43 · 35 | 635 · 604 · 668 | 25 | 40: **missed in all runs but one** |

In earlier runs of like visits on 32 cores, `f37bc3b1` made about 11,000 integer hops/s. One PostgreSQL server made 21,000 to 34,000 visits a second, or 51,000 as a stored function, with no replica, travel or computing.
The estimated roofline is 73,000.

## Clerks and other owners

These nights run flat out beside `--clerks 6000 --errands 50`. Times are the p99 in ms, from when each request was due. An errand on an idle cluster has a median of 9 ms.

| night | thousands of hops/s | reads at the busiest depot | writes there | another owner's errands |
|---|---|---|---|---|
| money | 21 · 39 · 33 | 106 · 19 · 27 | 361 · 65 · 139 | 944 · 381 · 406 |
| money, on 16 nodes | 18 | 116 | 163 | 781 |
| plain, 4 KiB | 100 | 134 | 73 | 315 |
| goal | | 25: **missed in all runs but one** | 50: **missed** | 100: **missed** |
