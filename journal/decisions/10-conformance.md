# Conformance, on tests that we did not write

The aim is CPython's output on at least 90% of third-party programs inside the subset, and never silently something else.
Our own tests share our blind spots, so we measured with the regression suite that ships with CPython 3.11.7. None of its
code is in this repository.

## Method

A throwaway script made one program of each test method in `test_` + int, long, float, bool, unicode, bytes, format, fstring,
list, tuple, dict, dictviews, set, range, slice, iter, generators, yield_from, exceptions, raise, with, class, descr, super,
property, scope, decorators, keywordonlyarg, positional_only_arg, named_expressions, grammar, augassign, binop, richcmp, index,
contains, enumerate, builtin, sort, math, dataclasses, collections, deque, defaultdict and json. That includes the shared
sequence, list, string and mapping tests, once for each class that inherits them. It also made one of each doctest example
with an expected output in genexps, listcomps, setcomps, unpack, unpack_ex and extcall, preceded by the examples that it needs.

- A program holds only the methods and module-level names that its test reaches. Mixins become a single chain of bases.
- A small class replaces `unittest`. It ignores the patterns of `assertRaisesRegex` and `assertRegex`, and the identity of
  immutables. `sys.maxsize` and `sys.maxunicode` become constants.
- Tests that CPython marks as its own implementation details, or as needing much memory, are dropped.
- *Outside the subset* is decided from the source, never from our result: importing a module that we lack; `async`, `global`,
  a metaclass or several bases; defining `__hash__` or `__del__`; or naming `eval`, `exec`, `compile`, `id`, `hash`, `open`,
  `input`, `breakpoint`, `__import__`, `globals`, `locals`, `complex`, `bytearray` or `memoryview`. Looking inside tracebacks
  or at CPython's private names stays in, and counts against us.
- A program is kept if it passes under `python3`. It passes here if `waypoint run`, with 4 billion fuel, prints the same.

Of 3,439 tests, 1,987 were inside the subset and 1,950 were kept. As the fixes were chosen from those, we then ran a second
set, for which nothing was fixed: userdict, userlist, patma, isinstance, compare, pow, unary, opcodes, exception_variations,
subclassinit, dictcomps, genericclass, baseexception, string_literals, int_literal, longexp, call, iterlen, ordered_dict,
heapq, bisect and copy. It leans on modules of which we promise only the everyday parts.

| | programs | pass | `Unsupported` | wrong | out of memory | panic |
|---|---|---|---|---|---|---|
| before (5d7931c) | 1,950 | 1,684 (86.4%) | 207 | 58 | 1 | 0 |
| after | 1,950 | 1,792 (91.9%) | 140 | 17 | 1 | 0 |
| with stand-ins made right or `Unsupported` | 1,950 | 1,794 (92.0%) | 148 | 7 | 1 | 0 |
| second set, before | 499 | 371 (74.3%) | 115 | 12 | 1 | 0 |
| second set, after | 499 | 423 (84.8%) | 70 | 5 | 1 | 0 |

"After" includes wide ranges and a review of the object model, which landed meanwhile. The programs are not independent: a shared test counts
once for each class that runs it.

## What it found

Two mistakes came from the design, rather than from a missing case.

- Removing a dict's last entry gave its place to the next key, so a loop that replaced that key ended quietly where CPython
  raises `RuntimeError`. Now only `popitem` gives the place back.
- `bytes(items)` asked the program for its result, and so ran again afterwards. If an `__index__` had emptied the list, the
  second run took the native path and ignored the answer. It now delegates. Any native that chooses whether to ask by looking
  at mutable data has this risk, so there is now [a general guard](05-callbacks.md).

The rest were corners: `__slots__` unchecked, keywords meant for a subclass's `__init__`, repeated keys in `**mapping`.
Some wrong answers became `Unsupported` rather than right, such as a dataclass's generated `__doc__`, which needs the values
of annotations. The commonest gaps that an ordinary program would meet were inheriting from `collections.abc`, `ChainMap`,
`UserDict`, `UserList` and `make_dataclass`, which now exist.

## What is still wrong

Of the 7, six compare an error's wording or an address, which may differ. One is real: `sort` misses an addition to the list
that is undone at once. To notice it, a list under a sort would need a state of its own in the image.

Ten others were real, and are now right or `Unsupported`; five of them were a class's `__dict__`, which is now a live view.
That cost six programs that had passed by luck, and are now `Unsupported`.

In the second set, which was not run again, four gave `isinstance` or `issubclass` an object that poses as a class by
`__bases__`, which is now refused, and one counts the entries of `deepcopy`'s memo. The pattern `[x, y, *_]` unpacks the whole
subject, so on a huge range it runs out of memory.

The commonest `Unsupported` that remain are a traceback's links (11), `__doc__` of a property (10)
or a dataclass (10), subclasses of `enumerate` (9), and the inner modules of `json` (15).
