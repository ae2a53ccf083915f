# 1102. Training the optimised build on other programs

## The problem

[`benches/optimise`](961-a-build-from-a-profile.md) trained on short nights. Their options differed from the timed ones, but their agents were the same. So its gain might have held only for the night's own text.

## The options

| option | verdict |
|---|---|
| Add money visits to the training, as [1100](1100-the-full-night-of-release-0-4.md) suggested | That is the timed program. Not built. |
| Store a profile, so that `cargo build --release` uses it | The profile has 9 MB, and goes stale unseen. Not built, as in 961. |
| **Train on programs of its own** | `benches/training` has an agent that invoices parcels, one that carries cargo and exchanges messages, and a driver that loads 1.8 million rows, restarts the nodes, and launches them beside some reads and writes. The night is never run. |

## What it gains by itself

These are alternating windows [on four machines](1101-timing-changes-on-separate-machines.md), of the source at the start of this work. The other build has the profile `quick`, which costs about 5% more than `release`.

| | `quick` | optimised |
|---|---|---|
| µs a hop | 1,105 · 1,098 · 1,102 | 904 · 1,028 · 970 |
| hops/s | 18,541 · 19,191 · 19,269 | 21,024 · 18,786 · 18,678 |
| cores that the hosts withheld | 2.2 · 1.6 · 1.3 | 4.3 · 3.1 · 3.5 |

So a hop took 0.88 of the CPU, but these windows show no gain in the rate: the hosts withheld twice as much during them. An earlier pair, with 1.5 and 1.1 cores withheld and tight disks, gave 1,170 and 941 µs, and 15,777 and 20,228 hops/s.

The two builds and the training took 32 and 26 minutes, on a machine with a load of 80 to 200. The second time it also made the wheel. That was installed in a new environment outside the checkout, had the very same binary, and ran an agent.
