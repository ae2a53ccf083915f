# Unseen programs, and the last corners of the library

## The problem

Whole programs should take CPython's time, and give its answers. We wrote 18 new ones for `benches/library.txt`. We profiled the nine of `back_office`, and never those of `warehouse`.
All gave CPython's answers at once, and took about twice its time.

## What each change gains

We listed every op that left the fast tier, and mended the commonest. These are times over CPython's on a busy machine, each the least of three alternating runs. All the changes were timed together, and a tenth is within the noise.

| change | program | before | after |
|---|---|--:|--:|
| The fast tier asks for the next pair of a `zip` over the program's iterators. | `check_digits` | 10.1 | 4.9 |
| Operators on small sets are common cases. | `duplicates` | 4.4 | 3.3 |
| `localcontext` copies its flags natively. | `exposure` | 4.0 | 3.3 |
| An instance of a subclass of `dict` is made without the prelude. | `explode` | 3.3 | 2.2 |
| `str.format` uses a `Decimal`'s shortcut. | `amortise` | 3.1 | 2.4 |
| Flat tuples and like dicts are compared by their bits. | `reconcile` | 2.2 | 1.8 |
| Mapping and sequence patterns have shortcuts. | `replay` | 2.1 | 1.3 |

## Results

These are the runs of [journal 380](380-the-machines-share-of-a-money-visit.md), whose last was disturbed.

| time over CPython's | goal | `3aaab728` | `363205c1` |
|---|--:|--:|--:|
| 165 operations of the library, geometric mean | 2 | 1.45, 1.49, 1.50 | 1.43, 1.40, 1.46 |
| the worst of them | 3 | 31, 29, 19 | 12, 13, 22 |
| how many are over 3 | 0 | 40, 40, 49 | 42, 40, 44 |
| 36 whole programs, geometric mean | 1 | 1.96, 2.24, 1.84 | 1.81, 1.67, 1.35 |
| the worst of them | 3 | 8.8, 8.9, 9.0 | 6.0, 7.8, 7.8 |
| `warehouse` alone | 1 | 1.99, 2.04, 1.95 | 1.87, 2.38, 0.90 |

**Only the first goal is met.** We had guessed that mending one set of programs would help the next. It hardly did: each program meets other slow cases. Over 27 programs the two loops of the
fast tier have a fifth of the time, and no other function has over 2%. The slowest operations are `localcontext()`, `tee`, `cycle`, `groupby` and `repr` of a date.

## Silent differences

These now give CPython's answer:

- a bad state for `BytesIO` or `StringIO`, deleting the `__dict__` that a C class provides, and replacing a stream's;
- a decimal limit, exponent or width beyond 10¹⁸;
- an unreachable alternative or an f-string in a pattern, and `[*_]` or `{}` against an object with no length.

These are now `Unsupported`: matching an object that is both a sequence and a mapping, a coroutine's `cr_frame` and its like, a second argument to `Decimal.__format__`, and a loop over a dict that would miss keys because others were replaced.

Some stay in the language's list of differences. Whether replacing keys in a loop raises an error depends on when CPython resizes its table, which an image does not record.
Stopping at a NaN's payload would stop programs that never look at it.
