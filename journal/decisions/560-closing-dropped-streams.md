# 560. An open stream is watched as a generator is

## The problem

CPython closes a stream when its last holder lets go, and programs rely on that ([LA1](../bugs/LA1-dropped-streams.md)). The machine counts no references.
Until an upgrade is finalized, a node of ca691e6b must also link and run our programs and read our images. So the fix could add no native, opcode or field.

## Options

Only the last was built, so the others have no figures.

| option | why not |
|---|---|
| Write through at once. | It would mend files, but not archives, whose end is written by `close`. And a program can see a buffer. |
| A weak reference with a callback, as for an installed package. | Those are listed in the module state, so every child would carry its maker's open archives. |
| Close a wrapper when its underlying stream is next used. | A program's own `close` can do anything, so it would be a second mechanism beside watching. |
| **Give the instance the attribute `_must_close__`, which makes it an open generator to `dropping.rs`.** | Chosen. |

Tracebacks, crowding, cycles and the search before each commit then apply unchanged. The old native `_watch_for_end` starts and ends the watching. A node of ca691e6b
watches the object and forgets it when it is dropped, so there the bug remains and nothing else changes.

Watching is slow. So it ends at `close`, and when a `with` statement enters the stream, and it never starts where nobody could tell.

## Cycles

A generator that only a cycle held was never closed ([KN20](../bugs/KN20-small-differences.md)). Stopping with `Unsupported` would refuse every object that keeps its own generator.
Closing at once would differ from CPython in short programs, which end before its collector runs. So we close after 700 instructions that can make a container,
which is CPython's threshold of new containers. The count is a global of the prelude, so it is in the image, and a hop cannot change the moment.
