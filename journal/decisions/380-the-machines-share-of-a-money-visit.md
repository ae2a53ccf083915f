# The machine's share of a money visit

## The problem

[Journal 270](270-one-record-for-a-working-visit.md) found 475 µs a hop in the interpreter and JSON. That was an earlier commit, on a busy host.
On an idle core, a visit at `3aaab728` took 102 µs, and its share of the arithmetic loop, 12,000 turns, another 114.

## The roofline

These are estimates.

| part | limit | now |
|---|---|---|
| a turn of the loop | A chain of 13 cycles: a product, a sum, and a remainder by two more products. | 3.7 ns on the fastest core that we had, which is about that. |
| a row of five fields, read, valued and freed | About 500 instructions in compiled code that makes no objects. | About 4,600. Reading is 1,250 of them, the inner loop 850, decimals 260, and finding and calling `fromisoformat` 650. |
| saving and restoring 14 KiB | About 2 µs to copy and checksum it. | About 26 µs in a night on an overloaded host. A whole plain step of 4 KiB takes 7 on an idle one. |

So the loop is near its limit, and rows are nine times above theirs. No function has over a quarter of a row's cost. Closing that gap would take compiled code.

## What each change gains by itself

The counts are callgrind's, by function, for `cargo bench --bench visit -- money 4096`. None of these changes alters an image, or the fuel of a visit.

| change | unit | before | after |
|---|---|--:|--:|
| Integer loops divide by a constant with a product, fuse `* a + b`, and walk their steps by pointer. | ns a turn | 9.5 | 5.2 |
| Strings are scanned 16 bytes at a time, numbers are read in one pass, and free slots are added 64 at a time. | instructions to read a row | 1,990 | 1,300 |
| A text of up to 24 bytes, such as a key, is inside its object. | the allocator's instructions a row | 360 | 230 |
| Sums and products of money have a fixed price in the inner loop. | instructions an operation | 330 | 133 |
| A step that moves to a worker leaves the class cache to its first thread. | share of a night's CPU in looking up methods | 1.7% | 1.1% |
| A thread keeps the slots of its last scan. | | | no gain that we could measure |

## Results

These are from an idle machine of 32 cores, with the profile `quick`, in three alternating runs. In the last run of `363205c1` the host was short of CPU, and CPython was as much slower.

| | `3aaab728` | `363205c1` |
|---|--:|--:|
| a money visit with no computing, restore and save included, µs | 102, 106, 120 | 91, 90, 174 |
| a turn, ns | 9.5, 9.5, 14.9 | 5.2, 5.2, 9.7 |
| so, a mean visit, µs | 216, 219, 299 | 153, 152, 291 |
| scanning 200 rows with floats, µs | 37, 67, 39 | 26, 26, 41 |
| scanning and valuing a row as money, ns | 337, 573, 640 | 283, 284, 558 |
| a plain visit with 4 KiB of records, µs | 10.0, 9.9, 10.7 | 10.5, 10.7, 19.4 |
| the same with 128 KiB | 55, 55, 58 | 55, 55, 94 |

On our own machine the first row went from 74–83 µs to 55–60, in line with its instructions. We did not find why the other machine gained less.

In one money night of the mix on an overloaded host, a hop took 650 µs, and the machine had a third of that. The loop had 7.9%, the rest of the interpreter 13.6%, reading rows 5.0%, saving 2.4%,
freeing 1.8% and restoring 1.6%. With `--shape records` the sum was 36% of 600 µs.

**The night's computing is shorter than was meant.** Its 40,000 to 200,000 turns stood for 1 to 5 ms when a turn took 25 ns. They now take 0.2 to 1.0 ms.

## What failed

- **Fields that are read only when touched.** We measured what that could gain, and did not build it. Without the night's one long untouched field, a visit took 50 to 56 µs, against 53 to 62.
  With twenty more untouched fields it took 113 to 133, so such a field costs about 15 ns, and **a program that reads wide rows still pays mostly for fields that it does not touch.**
  Rows are stored as JSON, so a lazy reader would still have to pass over them.
- **Caching class methods** (`415b59a1`) saved 2.4% of a visit's instructions, and no time.
- **Larger thread caches in jemalloc** (`tcache_ncached_max:1-256:1024`) cut flushing and filling from 1.2% of a night to 0.5%. Steps had 38.7% of it, against 38.8%.
