# 1004. What the first fixes of 0.5 cost the night

These are alternating runs on a quiet machine of 32 cores, built with the profile `quick`:

```sh
waypoint night --places 600 --state mix --visit money --total-rows 20000000 --clerks 6000 --errands 50 --seconds 25
```

The candidate had no huge pages, and the fixes of schedules, memory, outside calls, disks and the language, but not yet those of the clock.

| | thousands of hops/s | µs of CPU a hop | seconds that the machine waited for its host |
|---|---|---|---|
| a2461d4c | 30.9 · 33.0 · 23.7 | 810 · 778 · 916 | 7 · 2 · 143 |
| the candidate | 30.6 · 27.7 · 26.1 | 836 · 884 · 904 | 6 · 29 · 57 |

No run had a violation. The rate follows the host's noise, and the only pair with equal noise is 1% apart, with 3% more CPU a hop. That is within what [the huge pages](1000-no-huge-pages-in-the-heap.md) were thought to save, but these runs do not separate the causes.

## With the fixes of the clock and the commands too

| | thousands of hops/s | µs of CPU a hop | p99 of a clerk's write, ms | with `--seconds 20 --crash-every 7`, one run |
|---|---|---|---|---|
| a2461d4c | 31.9 · 33.2 · 33.7 | 810 · 779 · 770 | 68 · 79 · 59 | 28.1 |
| the candidate | 28.9 · 31.9 · 30.7 | 871 · 787 · 832 | 313 · 194 · 74 | 22.6 |

No run had a violation. **The night is 4 to 9% slower in each pair,** and the clerks' slowest writes are worse. How much of that is the huge pages is not known.
