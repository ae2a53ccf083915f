# Y25o. An exception kept views that CPython's does not

**How it showed.** A program called `pickle.loads(memoryview(buffer))` on half a pickle, and added more to the buffer in its handler. That raised `BufferError`, which CPython does not. So did a resize after
`BytesIO.readinto` had failed, or after `traceback.clear_frames`. Setting `error.__traceback__` to its `tb_next` closed a generator too early. And a hop was refused as too large, because an exception
had kept an object with a small view and a large list. The fix of [Y25n](Y25n-views-in-tracebacks.md) caused all of these, and a review of that fix found them.

**The causes.** An exception kept the variables of standard modules' frames, though CPython uses C in place of several of those modules. It kept them whatever their size. `frame.clear()` did nothing.
And `tb_next` made a traceback that held nothing, which then replaced what the exception held.

**The first fix.** An exception kept only the variables of the program's own frames, and only those that reached at most 64 KiB. `frame.clear()` let go of them, and `tb_next` held what its traceback held.
That cured these programs, and broke others ([Y25q](Y25q-views-in-exceptions-undone.md)).

**The fix.** Both that change and the part of Y25n that it mended are undone. An exception keeps no variable for the sake of a view.

**The tests.** `bytes/views_that_tracebacks_let_go.py` and `bytes/generators_beside_views.py` in `tests/language`, `an_exception_hops_without_the_large_variables_that_hold_views` in `crates/conformance/tests/agents`,
and the case `resize-after-a-short-pickle`.

**What it cost.** A resize again misses a view that only a traceback holds, which is part of Y25e.
