# The interpreter's speed

The general path was written to define the instructions, and ran at about a quarter of CPython's speed. The aim was to be
no slower than CPython 3.11 in the geometric mean of four cases, without a second definition of the language.

`benchmarks/interpreter.py` takes the least CPU time of several runs of the whole process. The machine was a shared Xeon
with no performance counters, usually under load, so differences under a tenth mean little.

## Where it stands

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

## What is left

The profiles of calls and generators are flat: a switch of frame is a chain of dependent loads, from frame to routine to op.
The other slow cases have plainer causes. Each item of `enumerate`, `zip` and `items` allocates a tuple that is unpacked at
once; an instance is two objects, and setting an attribute takes three looks at the class cache; a dataclass's `__init__`
goes through `*args` and `**kwargs`; and raising, `super()`, `__slots__` and format specs all take the general path.

## Fuel

Ten million units took from 15 ms (integer loops) to 100 ms (exceptions), and 250 ms for format specs, with a median of about
70 ms over eight cases. So the default of 150 million is about a second of an ordinary program.
