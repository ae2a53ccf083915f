# Y25n. A resize missed a view in a traceback, and most views after a long parse

**How it showed.** A parser made a `memoryview` of a `bytearray` and raised an exception. The handler cleared the buffer, where CPython raises `BufferError`. And after a parse of 100,000 turns,
a view in a list did not prevent a resize. Both were recorded as what the fix of [Y25e](Y25e-views-and-the-order-of-globals.md) had left, and a developer who reviewed the known issues took them up.

**The cause.** CPython's traceback holds its frames, and ours holds only their positions. And once the searches of a step had used up their allowance, a resize looked only at the top slots of the stack, and forgot the other views.

**The fix.**

- An exception keeps each variable that holds a view of a `bytearray`, in the frames that it leaves and in the one that catches it. It does so in the field that already keeps their generators, so no format has changed.
  The traceback object shares them, so that `contextlib` lets go of a generator's views when it puts an earlier traceback back.
- After the allowance, the first resize at each position in the program still searches, within a second allowance. So only the parser's own loop goes without.
- A resize that does not search takes a *glimpse* of about a hundred objects near the top of the stack. It remembers the views that it has passed over, and earns a little towards another search. If that finds one of them, the agent stops with `Unsupported`.

**The tests.** `bytes/views_in_tracebacks.py` in `tests/language`, `after_a_long_parse_a_view_in_a_container_still_prevents_a_resize` and the test after it in `crates/conformance/tests/agents`,
and the cases `view-in-a-traceback` and `view-after-a-long-parse`.

**What it cost.** Every return tests one more flag. The rest falls only on programs that name `memoryview` or `getbuffer`. There, a function with a handler returns through the slow tier, unwinding a frame costs a little fuel,
and an exception that is kept also keeps those variables and their buffers, as in CPython, and takes them along on a hop.

This fix caused [Y25o](Y25o-views-kept-too-long.md). Since that was fixed, an exception keeps only the small variables of the program's own frames.

**What is left of Y25e.**

- In the loop itself, a view is missed silently if it is beyond the glimpse, is never used, and is dropped before the next search. To be exact there would take a search at every turn, which is quadratic, or a count of references.
  To stop whenever a resize cannot search would fail every long parse, and those are right today. The case `view-held-briefly-in-a-long-parse` is expected to fail.
- An exception finds a variable's views by a glimpse too, so it misses one that is deep in a large variable. Keeping every variable would make exceptions carry all the data of their frames on each hop.
- A comprehension has no frame here, and its iterator is not a variable. The case `view-in-a-failed-comprehension` is expected to fail.
