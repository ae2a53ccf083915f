# Y25o. An exception kept views that CPython's does not

**How it showed.** A program called `pickle.loads(memoryview(buffer))` on half a pickle, and added more to the buffer in its handler. That raised `BufferError`, which CPython does not. So did a resize after
`BytesIO.readinto` had failed, or after `traceback.clear_frames`. Setting `error.__traceback__` to its `tb_next` closed a generator too early. And a hop was refused as too large, because an exception
had kept an object with a small view and a large list. The fix of [Y25n](Y25n-views-in-tracebacks.md) caused all of these, and a tester who read that fix found them.

**The causes.** An exception kept the variables of standard modules' frames, though CPython uses C in place of several of those modules. It kept them whatever their size. `frame.clear()` did nothing.
And `tb_next` made a traceback that held nothing, which then replaced what the exception held.

**The fix.**

- An exception keeps only the variables of the program's own frames, which are the frames that its traceback shows. It keeps only those that reach at most 64 KiB, as it does for generators ([Y9i](Y9i-large-variables-of-a-catcher.md)).
- Each frame's variables are in one list, which all its exceptions share, and `frame.clear()` empties the lists of its traceback.
- `tb_next` holds what its traceback holds, as CPython's inner frames hold the outer ones.

**The tests.** `bytes/views_that_tracebacks_let_go.py` in `tests/language`, `an_exception_hops_without_the_large_variables_that_hold_views` in `crates/conformance/tests/agents`, and the case `resize-after-a-short-pickle`.

**What it cost.** Part of Y25n's fix is undone, so these are part of Y25e again. In each, a resize succeeds where CPython raises `BufferError`.

- A view in a large variable, or of a large buffer, is missed if only a traceback holds it (`large-view-in-a-traceback`). To keep just the view of such a variable would raise a false error once the program
  took the view out of it, and would still carry the buffer. To leave it out of images only would make the answer depend on when the agent was saved.
- So is a view in a module such as `base64`, which is Python in CPython too (`view-in-a-standard-frame`). We have no list of the functions that CPython replaces with C.
- `clear()` of a single frame lets go of the views of the other frames too.

In a program that names `memoryview` or `getbuffer`, catching an exception makes up to two more small objects.
