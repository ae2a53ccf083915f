# TE9. A wrapper that only read was watched

**How it showed.** After the fix of [LA1](LA1-dropped-streams.md), holding `TextIOWrapper(BytesIO(data))` made an agent about ten times slower, and replacing thousands was `Unsupported`.

An independent tester (a model) found it, in an attack on that fix.

**The cause.** Every wrapper was watched, in case somebody else held its stream.

**The fix.** A new wrapper of one of the library's streams asks once whether anything else holds that. The first such question of a step searches the whole heap.

**The test.** `a_wrapper_that_alone_holds_its_stream_needs_no_watching`.
