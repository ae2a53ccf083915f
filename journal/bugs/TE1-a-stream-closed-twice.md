# TE1. A copied stream was flushed twice

**How it showed.** After the fix of [LA1](LA1-dropped-streams.md), a buffered writer that an inner agent could reach wrote its data once more for each agent that hopped.

An independent tester (a model) found it, in an attack on that fix.

**The cause.** The copy was watched as well as the original, and each was closed when it was dropped.

**The fix.** A capture decides which of the two stays watched (`note_staying_streams`). That costs a search of the heap if it holds an open stream.

**The test.** `tests/agents/a_copied_stream_is_closed_once.py`.
