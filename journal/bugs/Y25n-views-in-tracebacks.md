# Y25n. A resize missed a view in a traceback, and most views after a long parse

**How it showed.** A parser made a `memoryview` of a `bytearray` and raised an exception. The handler cleared the buffer, where CPython raises `BufferError`. And after a parse of 100,000 turns,
a view in a list did not prevent a resize. Both were recorded as what the fix of [Y25e](Y25e-views-and-the-order-of-globals.md) had left, and a review of the known issues took them up. Only the second is fixed.

**The cause.** CPython's traceback holds its frames, and ours holds only their positions. And once the searches of a step had used up their allowance, a resize looked only at the top slots of the stack, and forgot the other views.

**The fix.**

- After the allowance, the first resize at each position in the program still searches, within a second allowance. So only the parser's own loop goes without.
- A resize that does not search takes a *glimpse* of about a hundred objects near the top of the stack. It remembers the views that it has passed over, and earns a little towards another search. If that finds one of them, the agent stops with `Unsupported`.

**The tests.** `after_a_long_parse_a_view_in_a_container_still_prevents_a_resize` and the test after it in `crates/conformance/tests/agents`, and the case `view-after-a-long-parse`.

**What it cost.** A step that has used up its allowance spends more time on searches and glimpses. That falls only on programs that name `memoryview` or `getbuffer`.

**What was undone.** An exception also kept each variable that held a view, in the frames that it left and in the one that caught it. That caused [Y25o](Y25o-views-kept-too-long.md) and [Y25q](Y25q-views-in-exceptions-undone.md), and was undone.

**What is left of Y25e.**

- A resize misses a view that only a traceback holds. The case `view-in-a-traceback` is expected to fail. So is `view-in-a-failed-comprehension`, which the undone fix missed too, because a comprehension has no frame here.
- In the loop itself, a view is missed silently if it is beyond the glimpse, is never used, and is dropped before the next search. To be exact there would take a search at every turn, which is quadratic, or a count of references.
  To stop whenever a resize cannot search would fail every long parse, and those are right today. The case `view-held-briefly-in-a-long-parse` is expected to fail.
