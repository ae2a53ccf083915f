# One table of common cases, run inside the inner loop

## The problem

Programs that use the library took 3.7 times CPython's time, and the profile was flat. So we counted instructions with callgrind, and listed
every op that left the fast tier. A turn of a loop that calls `ord("a")` took 846 instructions, of which the native itself had 49.
The rest went on stopping the fast tier and starting it again. A shortcut likewise cost a whole frame.

## Choices

| way | |
|---|---|
| More natives | Each would still pay for the stop. |
| More cases in the fast tier alone | Each must charge exactly the general path's fuel, which had kept them few. |
| **Common cases that both tiers try first** | Fuel agrees by construction. A case that declines costs nothing, so trying it twice does no harm. |

The price is that `tiers.rs` can no longer compare such a case with the general rule. `tests/oracle/common_cases.py` compares it with CPython instead.

## What each change gains by itself

These are instructions. The last three rows were counted together with other changes that their statements hardly use.

| change | statement | before | after |
|---|---|--:|--:|
| natives have shortcuts | a turn that calls `ord` | 846 | 256 |
| the whole table, with calls that need no frame | the nine programs of `business` | 105 M | 81 M |
| loops of bare integers, with an accumulator | a turn of the night's `compute` | 173 | 94 |
| a builtin that reads a generator expression needs no generator | an item of `sum(n for n in range(...))` | 1,073 | 48 |
| the class cache no longer lets two entries evict each other for ever | `shlex.split` | 6.7 M | 4.5 M |
| `list` reads an iterator of `itertools` whole | `islice` of a generator | 996,000 | 243,000 |

## Results

Times are over CPython's, on an idle machine of 32 cores, with the profile `quick`. Each is the median of three alternating runs of `c3c2f488` and `942678ed`,
with the worst run in brackets. That machine's speed sometimes halves for a second, which moves single ratios by as much. The second commit also
times with jemalloc, as the command does, and the first with mimalloc.

| group of `benches/library.txt` | before | after | statements over 3, after |
|---|--:|--:|--:|
| `decimal` | 1.90 (2.00) | 1.25 (1.39) | 5 of 33 |
| `datetime` | 0.90 (0.93) | 0.63 (0.66) | 2 of 35 |
| `csv` | 2.77 (3.00) | 1.96 (2.49) | 2 of 7 |
| `re` | 2.29 (2.52) | 1.88 (1.91) | 3 of 18 |
| `operator` | 4.09 (4.11) | 2.33 (2.45) | 5 of 13 |
| `itertools` | 8.88 (8.92) | 4.49 (4.83) | 15 of 21 |
| `heapq`, `bisect` | 2.05 (2.10) | 1.49 (2.18) | 3 of 11 |
| `copy` | 0.37 (0.37) | 0.24 (0.44) | 1 of 4 |
| `collections` | 3.94 (4.03) | 1.74 (2.37) | 7 of 23 |
| all 165 of those | 2.2 | 1.4 | 43 |
| the language | 1.90 (1.96) | 1.33 (1.36) | 7 of 45 |
| the standard library's own Python | 3.86 (3.88) | 3.11 (3.54) | 10 of 18 |
| `business`, which we profiled | 2.64 (2.64) | 1.71 (1.79) | 0 of 9 |
| `more_business`, first run for this table | 2.86 (2.88) | 2.16 (2.18) | 2 of 9 |

| the night's agent, in ns | before | after | CPython |
|---|--:|--:|--:|
| a turn of `compute` | 17.8 (25.8) | 9.4 (9.4) | 92 |
| a row of `value_as_money` | 283 (462) | 150 (155) | 274 |
| a row with its scan, which became quicker in the same span | 593 (949) | 332 (335) | 1,157 |

The goal for the modules' mean is met. **Those for single operations and for whole programs are missed.** The slowest of the unseen programs takes
8.7 times as long. It has a `zip` over a `cycle`, which asks the prelude for each pair.

A turn of `compute` is a chain of a product, a sum and a division, so even compiled code would take about 5 ns (an estimate).

## What failed

- Chaining operations on constants inside the inner loop took a turn only from 187 instructions to 173. Tags and dispatch were the cost, so the integer loop replaced it.
- A `Value` now has a niche, so that its `Option` is returned in registers. That saved no instructions. It removes a stall that the assembly showed, which we did not time by itself.
- The inner loop became a function of its own. A call of a Python function went from 602 instructions to 670, and an item of a true generator from 882 to about 1,070.
- Reading a generator expression at once first ignored a `sum` that came from `import *`, `globals()` or another module, and let `retry --code` turn a running `any` into `all`.
  No test saw either. We found them by reading, and the first was on the main branch for half an hour.

## What is left

Calls, generators and special methods that are written in Python still switch frames in the outer loop. `itertools` needs native iterators for every kind.
`localcontext()` takes 17 times CPython's time.
