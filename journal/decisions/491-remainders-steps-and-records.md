# Remainders, plain steps and dataclasses

Times are the least of six to eight alternating runs against `1b833eff`, on a busy host, with the profile `quick`.

## A remainder that does not wait for its product

The integer loop was the largest function of a money night, with 9.6% of the CPU. Journal 380 took its chain of 13 cycles for the limit. That was wrong.
With a constant factor and modulus, the fraction of the quotient is one product and one sum, and the remainder one more product: 8 cycles.

| ns a turn | before | after |
|---|--:|--:|
| `(x * a + b) % m`, the night's loop | 3.6 | 2.4 |
| `(x * a + b + y) % m`, then a shift and an XOR | 8.7 | 7.0 |

This serves hashes, check digits and random generators. **The night's loop is exactly that idiom, and other arithmetic gains nothing.**

## A plain step

A thread now keeps its last stack, a paused step moves a pointer to its machine, and a request no longer clones the program's `Arc` or looks up `sys` by name.
With quicker short strings in images and JSON, a plain step of 4 KiB went from 82,400 instructions to 78,200. We counted these together, and measured no gain in time.

**Saving and restoring in 2 µs is missed.** In a plain night before these changes they had 2.5% and 1.4% of 245 µs, and no function under a step had over 0.6%.
The allocator had only 1.1% of a money night under steps, so more reuse of buffers can gain little. Exact saves are nearly half of saving.
We left their frequency alone, because rarer ones would send and store more garbage.

## The library

We listed each instruction of the 36 business programs that leaves the inner loop, and took the commonest of the two worst programs.

| change | program | over CPython, before | after |
|---|---|--:|--:|
| dataclasses compare with no frames, in heaps and sorts too | `docks` | 5.8 | 0.76 |
| `cycle` of a sequence is a native iterator | `check_digits` | 4.9 | 2.9 |
| a group of `groupby` passes an item on with one call less | a sum for each group | 10.6 | 8.5 |

The end of a `yield from`, attributes of a subclass of `ABC`, and six natives also stay in the fast tier now. Their gains were within the noise.
The 36 programs take 1.7 times CPython's time in these runs, and four take over 3 times. `itertools` takes 4.5 times. **Both goals are still missed.**
The group `business`, which uses little of this, was 3% slower in both sets of runs. The test for an unread row in each use of an object may be why.

A `_rest__` for `chain`, which extended the list by whole sources, gained nothing: 10.2 µs against 10.3.
