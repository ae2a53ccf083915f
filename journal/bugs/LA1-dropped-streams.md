# LA1. A file that was dropped without `close` lost what was written

**How it showed.** `open(path, "w").write(text)` left the file empty, and a dropped `ZipFile` got no directory. The launch succeeded.

An independent tester (a model) found it.

**The cause.** The compiler left out every `__del__` of the standard library.

**The fix.** A patch renames each to `_del__`, and an open stream is watched as an open generator is ([560](../decisions/560-closing-dropped-streams.md)).

| `__del__` of | it runs for | nobody could see it for |
|---|---|---|
| `IOBase` | a wrapper of another stream, a file that is written, and any class with its own `close` or `flush` | a `BytesIO`, a `StringIO`, and a file or a member of an archive that is only read |
| `ZipFile`, `tarfile._Stream` | one that is written | one that is read |
| `_TemporaryFileCloser` | a `NamedTemporaryFile` | a `TemporaryFile` |
| `SpooledTemporaryFile` | a subclass | the class itself, whose `ResourceWarning` is hidden by default |
| `FileInput` | one with an `openhook` | any other |

`FileIO` has one too, but is not in our library.

**The tests.** `tests/agents/dropped_streams_are_closed.py`, `every_finalizer_has_a_patch`, `an_overdue_cleanup_stops_its_agent_before_anything_commits`, and the case `dropped-file`.

**What it cost.** The fast tier rests while an agent holds such a stream outside its own `with` statement.
