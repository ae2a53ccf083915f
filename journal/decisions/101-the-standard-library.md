# The standard library comes from a dependency

## The problem

Of ten reconciliation programs written as a freight company's developer would write them, one ran. The rest needed `datetime`, `re`, `csv`, `enum`, `logging` and the like. Our own
stand-ins for `typing` and `collections.abc` were not real classes, so no package that looked at them could work.

## Which source

The crate `rustpython-pylib` carries CPython's pure-Python modules, but no release is Python 3.11. These are the lines that differ from 3.11.7:

| module | 0.3.0 | 0.3.1 | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|
| `enum` | 1,935 | 259 | 259 | 644 |
| `datetime` in Python | 281 | 281 | 128 | 364 |
| `_strptime` | missing | missing | 52 | 469 |
| `logging` | 92 | 92 | 92 | 324 |
| `typing` | 1,656 | 1,656 | 1,656 | 2,265 |
| `zoneinfo` | missing | missing | missing | 6 |

We expected 0.3.1 to be the closest. We use 0.4.0, with `zoneinfo`, `statistics` and `urllib.parse` from 0.5.0. For the last two, CPython's tests chose: 7 and 7 cases failed with the
earlier source, and 2 and 1 with the later source and its patches. About 600 lines of patches restore 3.11 where we found a difference. `typing` is 3.10's with additions, and is the weakest.

## How it reaches a node

| option | |
|---|---|
| Nodes have it in their binary, and a program names it | Nothing would ever ship. But an upgrade could then change the code under a sleeping agent, or every binary would have to keep every old library. |
| **Only the compiler has the source, and each module ships by its hash like any other** | A program stays complete in itself. A standard module's code and its values are separate, so the code has one hash in every program, and a node fetches and stores it once. |

The sources are 4.5 MB of constants in the binary, which are not read until a build needs them. The cost of this choice is that a client still uploads every module to the first node: about 1 MB for
`decimal`, `datetime`, `re` and `logging`. An upload by hash would fix that, but it must not let one owner link another's module.

## What it replaced

Our `typing`, `collections.abc`, `copy`, `bisect` and `string` are gone, and most of `collections`, `functools` and `operator`. The benchmark `library` runs 2.7% fewer instructions than before. The other 14
run 0.3% to 4.3% more, which is 6 to 70 million instructions each. That includes building and linking the larger prelude once. We kept `json`, `dataclasses` and `namedtuple`, because CPython's versions are slower or need `exec` in an agent.
The image of the night's agent is 5,091 bytes, as it was.

## Results

`tests/oracle/cpython_suite.py` runs CPython's own tests, and counts the cases that pass under CPython with the same stand-in for `test.support`. Cases that need the host are counted too.

| | passed | `Unsupported` | failed |
|---|--:|--:|--:|
| 32 files that we fixed against | 3,273 (89.7%) | 249 | 127 |
| 14 files that we did not | 702 (91.3%) | 42 | 25 |

`test_typing`, `test_logging`, `test_random` and `test_time` could not be loaded, and are in neither row. The commonest `Unsupported` cases are pickle's protocol 0, lone surrogates, and `dir` of an enum's member. Many failures
are about the wording of a message, garbage collection or CPython's private names, but we have not sorted them all. In 5,224 random pairs of a pattern and a text, `re` gave CPython's groups every time.

| package | its own tests |
|---|---|
| more-itertools | 749 of 765. Ten need threads, and two fail. |
| python-dateutil | 1,399 of 1,401 in the four files that could be loaded. Those of the parser and of time zones were not run. |
| python-stdnum | 147 of 158 doctest files give CPython's output. Nine differ, all for modules that read the date, which they ran without. |

A small program gave CPython's output with each of those, and with sortedcontainers, attrs, cachetools, humanize, isodate, Jinja2, packaging, PyYAML, tabulate, tomli, toolz and typing_extensions. Jinja2 must compile its
templates at a top level. pyparsing cannot be imported, because it defines `__del__`.

Two of the contract's rules had to bend for packages. `dateutil` reads the year when it is imported, so it is told 2027. And for a module in a package `os.environ` is empty, because packages look there for settings.

## Speed

These are ratios of CPU time to CPython 3.11's, start-up included, from single runs on a busy machine. Where CPython uses C we use Python, and it shows.

| `datetime` arithmetic | `fromisoformat` | `isinstance` of an ABC | `logging` | `random()` | `csv` | a short search | a long search | `deepcopy` | `enum` |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 11 | 9 | 7 | 6 | 6 | 6 | 5 | 3 | 3 | 1.4 |

The first was 32 before its constructors and its calendar were patched. It needs native code, as `Decimal` has.

Importing `decimal`, `datetime`, `re` and `logging` adds nothing to an image. It adds about 130 ms to `waypoint run`, which misses the target of 100 ms. That was on a machine with a load of 30, without link-time optimisation.
Compiling was half of the build, so it now happens on other threads. What remains is running the top levels (40%), verifying and encoding the code (21%), and then the upload. Compiling the library when Waypoint itself is built, or
keeping a cache on disk, has not been tried.

## What went wrong

- A program that used `python-stdnum` took 14 seconds to build, and was 18 MB. One function falls back on `pkg_resources` in an `except`, which led to all of `setuptools`. Without such imports it takes 0.6 seconds, and is 5 MB.
- `csv.reader(lines, dialect=...)` raised `TypeError`, and our own tests did not notice. CPython's did, once they were given a `TemporaryFile` in memory.
