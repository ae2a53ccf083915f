# The library's modules

A call from the library back into the program may hop, so it cannot sit on the host's stack. Each module had to be split
between natives, which never call the program, and source in the agent language. Times are user seconds of a release
build and of CPython 3.11, one run each on a loaded machine, before the interpreter was tuned.

## JSON

Table values cross JSON on every hop, so the common case must be wholly native. Rather than keep a second parser in the
agent language for programs with hooks, the one reader can list the steps that build a value, and a short loop takes
them. The hooks then see everything before a syntax error, as in CPython. The writer gives up when it needs `default`, an
overridden `items` or an unusual sort; the agent-language side takes that one level apart and hands each part back. At worst
that repeats the work once for each level of nesting.

| | ours | CPython |
|---|---|---|
| `dumps` of one record, 500,000 times | 0.99 | 1.49 |
| `loads` of 100 records, 5,000 times | 0.23 | 0.58 |

60,000 random token strings, with and without hooks, and 20,000 random values with random options gave CPython's output,
error messages and positions included. A lone surrogate is `Unsupported`, since our strings are UTF-8.

## deque

Its ring is an ordinary list, so the collector, the image and capture need no new kind of object. The first version called
the natives from methods in the agent language: 2,000,000 rounds of `append(popleft())` took 1.45. Binding the natives
directly as methods took 0.82, against CPython's 0.20.

## Dataclasses and named tuples

CPython generates source for each class. We have no `exec`, so each method is a closure over a description of the fields,
and natives bind arguments, store fields and gather them for comparison. A million constructions and comparisons took 2.26
against 0.45. That is the interpreter's ratio at the time: plain method calls took 1.78 against 0.29.

Annotations are kept as text, so `ClassVar`, `InitVar` and `KW_ONLY` are recognised by their spelling, and not under another name.
