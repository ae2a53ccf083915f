# Y25q. An exception that kept views left generators unclosed, and took its caller's objects on a hop

[Y25n](Y25n-views-in-tracebacks.md) made exceptions and tracebacks hold the views of their frames, and [Y25o](Y25o-views-kept-too-long.md) mended what that first broke. An attempt to break Y25o's fix found the following.
All of these programs were right before Y25n.

**How it showed, and the causes.**

- A generator's `finally` silently never ran, if its variable also reached a view and an exception passed a handler of that frame. By the review's reading, the frame's list of kept variables was put into itself,
  so that the generator was taken for cyclic garbage. About 7% of the review's random programs with views and generators closed them differently. This came with Y25o.
- After `agent(report, error)` had hopped, the caller's generator or marked list raised `Moved`, or the hop raised `TypeError`. The exception kept a whole variable, usually `self`, and took it along. This came with Y25n.
- A hop was too large, because a kept variable had grown since it was measured, or because hundreds of exceptions each kept a small buffer. This came with Y25n too.
- A variable that held `tb_frame` kept the views and generators of the inner frames, so a resize raised a false `BufferError`, and a `finally` ran late. A traceback kept its generators open after `clear_frames`, which also took quadratic time.

**The fix.** We undid that half of Y25n, and the code of Y25o. Exceptions, tracebacks, frames and unwinding are as they were before. The old bug only lets a resize succeed that CPython refuses, and the new ones broke correct programs.
The first of them looked easy to mend, but the second follows from the design: only the whole variable says whether a view is still held, and whatever an exception holds goes where it goes. Y25n's searches after a long parse stay.

**The tests.** `bytes/generators_beside_views.py` and `bytes/views_that_tracebacks_let_go.py` in `tests/language`, and `an_exception_hops_without_the_small_variables_that_hold_views` and the test after it in `crates/conformance/tests/agents`.

**What it cost.** A resize again misses a view that only a traceback holds. That is listed under Y25e, and the case `view-in-a-traceback` is expected to fail again. The tests of the undone behaviour are gone.
