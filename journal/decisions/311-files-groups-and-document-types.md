# A package's files, exception groups and document types

## The problem

`pydifact` opens its tables by a path from `__file__`. `openpyxl` also registers a function with `atexit`, reads the host's MIME types, and saves each sheet through a
temporary file. `ElementTree.fromstring` failed in an agent, because its parser had not shipped: every test had called it at a top level.

## Choices

| question | chosen | the other way |
|---|---|---|
| Which files ship? | Those of a package that reads `__file__`, if they fit. | All packages' data, which most never read. |
| Temporary files | They are in the agent's memory, so they hop with it. | Patching `openpyxl`, which helps no other package. |
| Exception groups | Two classes of the prelude, and helpers that the compiler calls. | New built-in types, which images would have to know. |
| Document types | Elements, attribute lists and plain entities. The rest is `Unsupported`. | Nested entities, which also need expat's limits on their growth. |

## What the tests found

`test_decimal` can now read its data, so it runs. Of its 480 cases 435 pass, among them every file of arithmetic, and 36 are `Unsupported`. Nine fail: three pass
a private argument to `__format__`, two expect a flag from a set's comparison, three expect other errors for absurd arguments, and one compares signatures.

CPython's suites, our whole matrix of 475,688 uses of subclasses, and random XML in random pieces showed these silent differences, which are fixed:

- A sequence pattern with `*_` iterated, where CPython indexes.
- `heapq`, `tee` and `pairwise` did not notice that they were re-entered.
- `bisect` and `decimal` raised other errors for bad arguments, and a `memoryview` asked a subclass of `array`.
- A match did not see a later change to its `bytearray`.
- Expat ends a piece of text before a final `]`, and after 1,024 bytes that it has converted.

An XML element costs some 100,000 instructions, because the parser and the tree builder are both Python. A sheet of 1,000 rows and four columns loads within the default fuel.
