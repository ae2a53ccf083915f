# 1000. No huge pages in the heap

## The problem

[Decision 941](941-huge-pages-while-busy.md) gave a busy node's heap huge pages, for between nothing and 7% of the night's CPU. They did two kinds of harm.

- CI's stage `waves` failed one run in four: idle nodes' memory grew by 10.6% over three waves, against a limit of 10%.
- In the full real night, 1.1 to 1.5 GiB of each node's 4 was neither resident nor page cache. `jemalloc` returns part of a huge page, and the kernel keeps the whole page charged until it splits it. Nothing that reads the resident size can see that.

## What we measured

Two nights of 60 s ran side by side (`night --places 600 --state mix`), each in a control group of its own, on Linux 7.3 with version 1 of control groups. The machine was busy, and the new binary was a debug build, so only the gap counts.

| MiB of anonymous memory, resident / charged | 18 s | 36 s | 54 s |
|---|---|---|---|
| with huge pages | 1,196 / 1,337 | 1,296 / 1,532 | 1,468 / 1,821 |
| without | 1,089 / 1,092 | 1,236 / 1,236 | 1,182 / 1,182 |

Without them, `waves` passed ten times of ten, beside builds and other clusters that kept the load at about 50 on 32 cores. Memory grew by -3 to 3% from the second wave to the fifth. With them it had grown by up to 10.6%. The test is unchanged.

## The options

| option | why not |
|---|---|
| Split the pages when a node goes idle | It mends `waves`, and not the night, in which a node is never idle. |
| Keep free pages for longer, without huge pages | Decision 941 found that this gains little alone. |
| **Remove both** | It may cost a short night up to 7% of its CPU. It also deletes 270 lines, and a hook inside the allocator. |

The log's ring keeps its huge pages. It maps and frees them whole.
