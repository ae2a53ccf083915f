# The interpreter's speed

The general path was written to define the instructions, and ran at about a quarter of CPython's speed. The aim was to be
no slower than CPython 3.11 in the geometric mean of four cases, without a second definition of the language.

`benches/interpreter.py` takes the least CPU time of several runs of the whole process. The machine was a shared Xeon
with no performance counters, usually under load, so differences under a tenth mean little.

## Where the first round ended

Against Debian's CPython 3.11.2, the least of seven runs:

```
                        Waypoint     CPython   speedup
calls                     223 ms      225 ms     1.01x
dict_updates              210 ms      233 ms     1.11x
string_building           249 ms      229 ms     0.92x
record_processing         234 ms      287 ms     1.23x
geometric mean                                   1.06x

classes                   407 ms      223 ms     0.55x
comprehensions            227 ms      118 ms     0.52x
exceptions                278 ms      218 ms     0.78x
floats                    195 ms      134 ms     0.69x
formatting                341 ms      183 ms     0.54x
generators                357 ms      216 ms     0.60x
globals                    93 ms      113 ms     1.21x
library                   509 ms      228 ms     0.45x
sorting                   181 ms      249 ms     1.38x
special_methods           372 ms      179 ms     0.48x
while_loops                82 ms      116 ms     1.42x
geometric mean                                   0.72x
```

So the four cases are about level with CPython, and short of the 1.5 times that was hoped for. Programs that live on
instances, tuples, generators or format specs take up to about twice CPython's time.

## The design

`run` alternates between a fast tier and the general path, and `step` uses only the general one. A fast instruction leaves
exactly the state that the general one would, or declines. `tests/tiers.rs` in the conformance crate runs the corpus and the
benchmarks both ways at eight amounts of fuel, and compares the stop, the output, the fuel left and the image.

Nothing specialises itself while it runs. Code is shared between agents and threads, so a cache inside an instruction would
have to be atomic, or copied for each agent. Superinstructions are chosen at link time, and each heap has one small cache
of what classes inherit. There is no `unsafe`: the bounds check on a push doubles as the check for room on the stack.

## The steps, in milliseconds

| step | calls | dicts | strings | records | classes | special methods | `while` |
|---|---|---|---|---|---|---|---|
| the general path alone | 1864 | 1470 | 802 | 1196 | 2522 | 1534 | 1021 |
| one fast loop, the class cache, shortcuts for string and tuple keys (4dab834) | 295 | 352 | 293 | 327 | 916 | 797 | 151 |
| an inner loop of superinstructions; keywords, overloads, `append`, `get`, `len` (0ecf69d) | 248 | 226 | 263 | 242 | 507 | 412 | 73 |
| a young object by one bounds check; calls without a second dispatch (3140877) | 221 | 228 | 264 | 235 | 467 | 371 | 77 |
| long names, f-string fields and method loads (83be02f) | 222 | 228 | 262 | 260 | 411 | 403 | 73 |
| digits made in a register (eaa6086) | 227 | 214 | 238 | 227 | 390 | 369 | 78 |

## Wrong guesses

- **That the first CPython was a fair one.** It came from pyenv, without profile-guided optimisation, and spent 30 ms on site
  packages. Against it the four cases looked about 1.4 times as fast. Debian's takes a fifth to a third less time.
- **That variables which are local in the source stay in registers.** With calls and allocation inlined into one loop, the
  compiler kept `pc`, the top and the fuel in memory. Hence two loops. With the superinstructions that came with them, they
  halved the `while` case; the two were not measured apart.
- **That copying a value is free.** It is written as two words and often read as one vector, which stalls until both writes
  retire. Those reads were the hottest instructions of the class case. `Value::by_words` avoids the worst of them.
- **That compiler options would close the gap.** Fat LTO with one code unit gave at most a seventh, mostly nothing, for a build
  of two minutes. Duplicating the dispatch jump, with vectorisation and store merging off, gave nothing. Neither is used.

## The second round

The least of five runs, on a machine whose load reached 80. Some of CPython's times are inflated (`classes`, `sorting`), and so
is our `exceptions`. On quieter runs the second mean was about 0.8.

```
                        Waypoint     CPython   speedup
calls                     193 ms      224 ms     1.16x
dict_updates              171 ms      231 ms     1.35x
string_building           190 ms      225 ms     1.18x
record_processing         191 ms      255 ms     1.33x
geometric mean                                   1.25x

classes                   323 ms      348 ms     1.08x
comprehensions            140 ms      117 ms     0.83x
exceptions                381 ms      247 ms     0.65x
floats                    134 ms      133 ms     0.99x
formatting                298 ms      182 ms     0.61x
generators                298 ms      215 ms     0.72x
globals                    92 ms      112 ms     1.22x
library                   450 ms      224 ms     0.50x
sorting                   176 ms      275 ms     1.56x
special_methods           299 ms      177 ms     0.59x
while_loops                71 ms      117 ms     1.64x
geometric mean                                   0.88x
```

The profiles were flat, and the loop was bound by its count of instructions, so each step removes some:

- Only a jump looks at the fuel. A frame is entered with enough to run straight to its end.
- The inner loop says which op stopped it, so a call or a return needs no second dispatch, and each has a short common case.
- Loading a method, and setting an attribute or an item that exists, are in the inner loop. One look at the class cache says
  whether an attribute may be read or written.
- A `for` over `enumerate`, `zip` or `items` pays for the pair that it unpacks, and never makes it.

The class cache had one place for each name. A change elsewhere made two names of `classes` collide, and it went from 407 ms
to 552. It now has two. A dozen more superinstructions (`x[k] += …`, cells, unpacking) gained nothing overall, and were dropped.

## What is left

The four cases have a margin, though not the 1.5 times that was hoped for. Programs that live on instances, generators or format
specs are still slower than CPython, by up to half. An instance is two objects; a dataclass's `__init__` goes through `*args` and
`**kwargs`; a generator's frame is copied at each switch; and raising, `super()`, `__slots__` and format specs take the general path.

## Fuel

The default of 150 million is about a second of an ordinary program. To find what is too cheap, we timed 128 loops of one
builtin each, on a tenth of that fuel and a busy machine. Scaled up, the median was 1.7 s. The worst was 60 s, for a long
attribute name that 190 base classes all lack; it now goes through the class cache. Next came `repr` of bytes at 7 s. Calls of
natives, exceptions, new keys and format specs now have prices. The median became 1.5 s, and the worst 5.6 s under a heavier load.

Two costs are still not charged, because they depend on caches, which a program must not be able to observe: misses of the class
cache in a very deep hierarchy, and keys chosen to collide in a dict.

## Memory

Of 38 programs that allocate without end under the budget of 256 MiB, the worst held 1.1 GB of the host's memory. Lists now give
back spare room sooner, a sort reserves its working space, and what one instruction may allocate is tied to the last collection.
That mended some. But one instruction may still build a whole budget's worth on top of a full heap, and a vector that doubles is
held twice for a moment, so a huge `json.loads` or `items += items` still reaches about 1.1 GB. Many small objects reach 700 MB.
