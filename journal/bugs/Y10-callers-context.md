# Y10. An inner agent that hopped inside `with localcontext()` left its caller with that precision

**How it showed.** After `agent(estimate)`, the caller computed with three digits for good. With `redirect_stdout` its output was lost, and a lock stayed held.

An independent review of the language reported this bug before the round of fixes.

**The cause.** An inner agent shares its caller's module state until it hops. Its `with` blocks then end at the other place, in the copy.

**The fix.** `agent` notes the context variables and the two streams, and puts them back if `f` hops away. It also leaves, on the caller's side, the `with` blocks of
locks and of `warnings.catch_warnings` that the traveller's frames were in. An `f` that ends without a hop is a plain call, as before.

**The test.** `tests/agents/caller_keeps_its_context.py`.

**What it cost.** A context variable that `f` set for good before it hopped no longer reached the caller, until [Y10b](Y10b-lasting-changes.md) was fixed. A program's own context manager
that changes a global is not undone, since a `finally` block runs only once.
