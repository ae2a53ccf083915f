# Slow spots in the library

`itertools`, `deque`, named tuples and caches are written in Python here and in C in CPython, and programs use them in their innermost loops.

## `itertools`

Only the chosen option was built. The others were rejected by reasoning.

| option | |
|---|---|
| Write them as generators, which the fast tier resumes quickly | A generator ends at an exception, and moves at a capture where these objects are copied. |
| Make each a built-in iterator | Built-in iterators cannot have subclasses, and each would still need a Python version for sources that call the program. |
| **Keep the class, and give an instance a native iterator if all its sources are native** | A `for` loop takes that iterator and never calls `__next__`. |

`product` and its three relatives are always native, so their Python is gone. `chain.from_iterable` cannot know in advance that all its sources will be native.

## The rest

A call of a named tuple's class, and a hit in an `lru_cache`, are answered natively before any Python runs. The fast tier now finds the methods of a `deque`, and tests its truth.

A table now knows where its first entry is. That makes `OrderedDict.popitem(last=False)` and `move_to_end(last=False)` take constant time.

## Results

These are instructions counted by Cachegrind, as a multiple of CPython's for the same small loop. We wrote the loops, and changed the code that they measure.

| | before | after |
|---|--:|--:|
| `permutations` | 135 | 4.8 |
| `combinations` | 54 | 4.4 |
| `product` | 50 | 4.8 |
| `islice` of `count` | 44 | 3.7 |
| `chain` | 44 | 7.8 |
| `pairwise` | 19 | 3.3 |
| making and reading a named tuple | 11.5 | 1.5 |
| a cache hit | 10.6 | 2.7 |
| a `deque` as a queue | 7.0 | 2.1 |
| emptying an `OrderedDict` of 20,000 from the front | 50 | 4.0 |
| `d.keys() & small_set`, with 2,000 keys | 409 | 11.8 |
| `chain.from_iterable` | 43 | 43 |
| `accumulate` | 13.5 | 13.4 |

So most of `itertools` is still over three times slower than CPython. The loop around it takes the general path for each item, and that was not changed.

## Looking for quadratic operations

Fifty-one operations were each timed in a loop, on containers of 20,000 and of 80,000 items. Four more were found. Comparing deques of different lengths, and `in` on an `array`, are fixed.
These two are not: a frozenset is hashed again each time it is used as a key, and `next(reversed(d))` steps over all the entries that were deleted from the end of an `OrderedDict`.

## The night

`benches/visit` runs the night's agent in the machine alone. From before journal 100 to after journal 107 it takes 1.3% more instructions with records, and 1.5% more with a blob.
That includes the changes for packages, and was not traced further. Its images have the same size. The machine is about a tenth of a hop.
