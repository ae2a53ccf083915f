# 1151. The agent's own step: under a tenth less, where we wanted half

## The problem

In [the full night](1100-the-full-night-of-release-0-4.md) the agent's step took 217 µs of a hop's 892, and deltas with deduplication 55. The aim was half, with the same results, fuel and images. **We missed it.**

A money visit without its arithmetic is 760,000 instructions. Alone it takes 52 µs on a core whose other thread is idle, 80 to 90 when that is busy, and about 135 in a night.

| µs alone, on a busy core, by taking parts of the program away | |
|---|--:|
| restoring, saving, the program's bookkeeping, and a share of its launch and its end | 7 |
| a scan of 195 rows | 19 |
| the loop over them: two numbers 13, two decimal operations 15, a date read and compared 20 | 47 |
| ten corrections | 15 |

## How we timed it

Instructions are callgrind's. For times, the variants ran **at once, all pinned to one core**, and we compared their CPU time. Repeats then agree within about 3%. Single runs in turn differed by half, because the core's other thread comes and goes.
The builds had the profile `quick`, whose layout moves a time by about 3%. The build from a profile was not timed, and may have had some of these gains already.
Thirteen programs gave the same fuel and memory at every stop, and the same requests and images, before and after. So did 2,400 random loops over integers, with swaps and overflows.

## Straight loops over integers

Reading a slot is no longer a step of its own. `-`, `^`, `&`, `>>` and a swap are. A body of a single step runs in a loop for its kind of step, which [decision 950](950-a-cheaper-visit.md) left untried.

| a turn | instructions | time, over the old |
|---|---|---|
| `x = (x * a + b) % m`, the night's | 43 → 25 | 0.72 |
| `x = (x * 31 + i) % m` | 50 → 32 | 0.86 |
| `x += i` | 30 → 14 | 0.42 |
| `x += i * i % 7` | 113 → 90 | 0.99 |
| `x = (x * a + b) & mask; y ^= x >> 7` | 158 → 102 | 0.76 |
| `x, y = y, (x + y) % m` | 248 → 117 | 0.65 |

These times are medians of 15 alternating pairs on a busy machine. **The first two gain only while the core's other thread is busy,** as it is in a night. On an idle core they already waited for their chain of 8 cycles, and their least times are unchanged.
In three pairs of scaled nights the loop went from 5.7% of the nodes' CPU to 4.3%.

The night's loop has a closed form, which would remove it altogether. We did not use that. The loop stands for any arithmetic, so that would only make the night do less.

## Rows, calls and dates

| change | instructions a visit |
|---|--:|
| The inner loop remembers its last class method, calls a shortcut without finding it again, and reads a row's field in line | 282,000 → 235,000 |
| A heap's slots are emptied without a second pass | 24,000 → 15,000 |
| A block of rows is located with less bookkeeping | 140,000 → 126,000 |
| Sums of money, reading a date, and comparing two | 112,000 → 101,000 |
| **the whole visit** | **760,000 → 680,000** |

| time, over the old, three runs | |
|---|---|
| the money visit | 0.93 · 0.91 · 0.92 |
| floats, in generator expressions | 0.93 · 0.94 · 0.93 |
| `Decimal(str(price))`, which also gains from a quicker `repr` of floats | 0.93 · 0.94 · 0.93 |
| rows made into dataclasses | 0.96 · 0.97 · 0.95 |
| `quantize`, `round` and slices | 1.00 · 0.99 · 1.01 |
| `quantize` with keywords, and a `defaultdict` | 1.02 · 1.02 · 0.99 |
| `strptime` and a `Counter` | **1.02 · 1.02 · 1.04** |

**In a night the interpreter's share did not fall beyond the noise:** 98 µs a hop before, and 94 to 95 after, in the two quiet pairs below. Those nights still had the stall under *What failed*.

## Comparing bytes

Deltas and deduplication called `memcmp` for each 64 bytes, against memory that is cold. They now compare 1 KiB at a time.

| µs to compare with cold memory, two runs | 4 KB | 43 KB | 430 KB |
|---|---|---|---|
| 64 bytes a call | 1.16 · 1.14 | 4.8 · 5.1 | 36 · 40 |
| 512 bytes a call | 0.95 · 0.97 | 3.4 · 3.6 | 21 · 27 |
| prefetching 4 KiB ahead, which needs `unsafe` | 0.98 · 1.06 | 2.7 · 2.8 | 19 · 20 |
| a plain copy, as the limit | 0.87 · 0.93 | 2.7 · 2.9 | 15 · 20 |

In nights of the mix we could see no gain. Most images are small, and their time goes on a chain of four or five cache misses.

## Together, with the allocator

These have [decision 1150](1150-the-allocator.md) too. Three nodes shared eight cores of a busy machine, in alternating nights of 600 places. None had a violation.

| µs a hop | before | after |
|---|---|---|
| money visits, the mix, 3 million rows, 14 s | 752 · 758 · 933 | 702 · 670 · 800 |
| plain, 4 KiB, 5 s | 252 · 245 · 233 | **269** · 235 · 226 |
| plain, the mix of records | 280 · 343 · 302 | **310** · 338 · 301 |
| plain, 1 MiB | 4,507 · 4,730 · 4,131 | 4,255 · 4,160 · **4,375** |

The money nights differ by 7 to 14%. But their profiles account for only about 4%, so the rest may be noise, or the interrupts that the other cores no longer take. The plain nights show no change.

## What failed

| | |
|---|---|
| Reading a date's digits as one word | It saved 9 instructions, and cost up to 3% of a visit. (The 5% in its commit's message also had the quicker `repr`.) The word lay across the two halves of a value that had just been written, which we take to stall the processor. |
| A copy of the steps' code for each position of a short loop | We made copies for up to four steps. But a loop of two statements has eight, three of them reads, so it gained nothing. |
| A writer of its own for flat rows (branch `try/agent-flat-rows`) | 2% fewer instructions, and no time beyond the noise, for a second writer of JSON. |
| Reading three anchors' slots at once (branch `try/agent-anchors`) | The waits fell from 0.5% to 0.3%, and the anchors that were computed in vain cost as much. |
| A search without `memmem` after a repeat (the same branch) | 0.2% before and after. |

## What stands in the way

- **A row is about 2,500 instructions, in 14 of the inner loop's.** None has over a tenth. We read each as a chain of dependent loads, from the slot to the object, its sheet, its cell and its text, which would explain why a tenth fewer instructions gave less than a tenth. Compiled code could do a row in about 500. That needs executable memory, in a machine that runs strangers' programs and has no `unsafe`.
- **A row makes seven objects, and three are dead at once.** Reusing their slots would save about 0.4% of a hop (estimate). But it would move collections in large heaps, and so change some images.
- **A step starts cold.** That is about 50 µs, spread over every function. It falls only if a core runs steps one after another.
- **The arithmetic is at its chain of 8 cycles.**
- **A hop copies, compares or checksums its image about ten times.** [Luggage](900-luggage.md) removes that, and changes stored formats.
