# 240. The simulator links each program once

## The problem

CI is bound by CPU, and its seeds end last. The store, outside calls and holds add 900 seeds, eleven planted bugs and two builds.
A profile of the simulator had the verifier, the decoder of bytecode and their allocations on top: every simulated node linked every program at each of its starts.

## The changes

| change | before | after |
|---|--:|--:|
| Simulated nodes share linked programs, through `Settings::linker`. Measured on 108 seeds, two of each line. | 110 CPU-seconds | 65 |
| The same, on 24 seeds of `--frenzy`, where compiling counts for less. | 18.5 | 9.7 |
| The debug build has no line tables, and in CI no incremental caches. | 14 GB | 1.7 |
| Planted bugs are hunted side by side, each on one thread at first. Most show in the first seed, and each hunt used to begin 32. | not timed alone | |

Forged modules are still linked afresh. A seed reaches the same paths on any number of threads.

| not chosen | why |
|---|---|
| A cache for the whole process, inside the node | A real node would carry global state that only the simulator needs. Not built. |
| Telling mimalloc never to purge | It saved 4%. |

At e103c12c, with its dependencies already built, CI took 15:31 on 32 cores. The promise check used 8 to 16 of them for half of that time.
The 14,845 seeds still end last. What remains of their profile is flat, apart from copying, comparing and fresh pages.
