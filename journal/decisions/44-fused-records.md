# One record a hop, or two

## The problem

A place commits an arrival's verdict, the visit's writes and the departure as one record, and stores the agent only as it stands after
its step. That was chosen by argument. The other design has merits: a verdict does not wait for the step, the step overlaps the
arrival's commit, and there is one path for short and long steps instead of two.

## The options

- **Fused:** as above. Only a step that is too long for its trial is stored as an arrival first.
- **Separate** (1b6fb5a, removed by the next commit): the verdict and the image that arrived are proposed at once. The step runs as soon as
  that record has been proposed, without waiting for its commit. The departure is in a later record, as a `Revision` of the
  arrival, so the image is still stored only once. Records are shared with other agents' changes just as before. It was checked by the
  nights below, and not by the simulator or the transcripts.

Both were built on 0367819 (the loser was rebased afterwards), and run back to back with `waypoint night --places 600 --nodes 16 --seed 1`. The 32 cores were shared with
builds (load 26 to 65) and the runs are short, so trust CPU and bytes more than rates. This is every run, each without a violation or a
failure. Times are those of hops of 2-8 KiB.

| night | | hops/s | CPU a hop, µs | disk a hop, bytes | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 4 KiB, 12,000 agents | fused | 121,442 | 127 | 12,632 | 23 | 100 |
| | separate | 100,463 | 161 | 14,637 | 28 | 131 |
| the same, at a load over 60 | fused | 61,212 | 125 | 13,918 | 46 | 157 |
| | separate | 29,395 | 166 | 16,821 | 100 | 460 |
| mix of blobs, 5,000 agents | fused | 56,230 | 255 | 32,716 | 39 | 209 |
| | separate | 48,917 | 280 | 34,529 | 47 | 228 |
| mix of records, 4,000 agents | fused | 66,301 | 237 | 26,798 | 36 | 130 |
| | separate | 54,550 | 338 | 29,243 | 38 | 213 |
| 4 KiB, paced at 15,000 hops/s | fused | 14,855 | 806 | 29,458 | 1.8 | 5.0 |
| | separate | 14,789 | 885 | 32,131 | 2.0 | 8.6 |

The halving in the second pair is far more than its CPU explains, and did not recur. We put it down to the machine's other work.

## The choice

Fused. It won every pair, on every figure: separate records took 10% to 43% more CPU, and 6% to 21% more disk.

The bytes are close, so the revisions did their job. We did not profile the rest, but the extra work is plain: a second entry to
replicate, a search for the delta at the leader, and a copy of the whole image wherever the revision is applied.

Separate records had their best chance in the paced night, and lost there too. An earlier verdict only lets the *source* forget
sooner. The agent cannot be offered onwards until its departure is committed, and a step of microseconds is too short to be worth overlapping
with a commit. Long steps are where an early verdict pays, and the fused design already stores their arrivals separately.
