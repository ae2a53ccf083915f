# 941. Huge pages while a large node is busy

## The problem

[Decision 94](94-jemalloc.md) left huge pages off, because their gain was within the noise and a night left more memory behind. Since then the store's caches have made a busy node's heap a gigabyte or more.

## What they gain

These are the short real nights of [decision 940](940-idle-cores.md), with `jemalloc`'s own settings. Each figure is one night.

| | CPU a hop, µs | thousands of hops/s | the three nodes' peak memory, MiB |
|---|---|---|---|
| as before, 2 million rows | 791 · 755 · 764 | 31.2 · 32.7 · 32.2 | 2,856 · 2,908 · 2,933 |
| free pages kept for 10 s, not 2 | 749 | 32.9 | 3,107 |
| **that, and huge pages** | 693 · 723 | 34.9 · 34.2 | 3,209 · 3,274 |
| as before, 4 million rows | 740 · 770 | 33.7 · 31.7 | 3,525 · 3,490 |
| huge pages alone | 757 | 32.9 | 3,615 |
| both | 688 | 36.1 | 3,812 |

Neither does much alone. To return a free page splits the huge page that it is in. Plain hops and the mix gained nothing on this machine, on 3 nodes or on 16.

**A later set, with the pool's fix of decision 940, did not confirm that gain.** With 2 million rows, a hop took 723 · 734 µs with the code below, and 706 · 753 without.
With 20 million rows the two changes together gave 0.92 of the CPU, where the pool's alone had given 0.97 with 2 million. So we put the gain at between nothing and 7%, and keep it for large tables.

## The options

| option | why not |
|---|---|
| `thp:always` for every process | Every command and every small node would pay. The kernel would also go on filling the gaps in an idle node's heap. Not built. |
| That, switched off with `prctl` while a node is idle | It switches off the log's huge pages too, and child processes inherit it. Not built. |
| Advise the mappings that `/proc/self/maps` lists | A growing heap would touch each mapping before it was advised. Not built. |
| **Wrap the hook through which `jemalloc` maps memory** | It needs `unsafe`. |

A node with 3 GiB or more is *fast* from its start, and whenever it has used half a core in the last 5 s, unless it fills half of its memory. Otherwise it has the old settings.

## What failed

At first every region of 4 MiB or more had huge pages. An idle node of 600 places then held 48 to 54 MiB, against 35 to 37. So only regions of 8 MiB or more have them.

The hook at first waited for our lock. The backstop forks without `exec`, so a child could have waited for ever. A review found that.

## They can fail the test of waves

CI's stage `waves` allows the nodes' idle memory to grow by a tenth from the second wave to the fifth. It passed three times with huge pages, and then failed with 253 and 280 MB.
Eight runs side by side followed, of which four had huge pages turned off for the process by `prctl`. All eight passed.

| MB after the second wave, and after the fifth | | | | |
|---|---|---|---|---|
| with huge pages | 264, 278 | 267, 265 | 268, 271 | 260, 279 |
| without | 255, 257 | 257, 260 | 257, 259 | 247, 253 |

With them, memory also jumped by 19 and 25 MB between two waves. So an idle node seems to keep some huge pages. This is not fixed: split them when the node goes idle, or give them up, since their gain was seen in only one of two sets of runs.
