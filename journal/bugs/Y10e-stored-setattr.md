# Y10e. A stream that an inner agent restored through a stored `setattr` stayed redirected for its caller

**How it showed.** `f` called `stack.callback(setattr, sys, "stdout", sys.stdout)`, redirected the stream and hopped. The caller of `agent(f)` lost its output. It had worked before the fix of Y10b, and was first listed under Y10c.

Who found it was not recorded.

**The cause.** `agent` looked for `setattr` only in the code that the traveller had yet to run, and here it is in the traveller's data.

**The fix.** A stream, or the decimal precision or rounding, also goes back if the traveller's data or the changed module state holds both `setattr` (or a built-in `__setattr__`) and the attribute's name.

**The test.** `by_a_stored_setattr` and `by_a_partial` in `tests/agents/caller_keeps_lasting_changes.py`, and the case `stream-restored-by-a-callback`.

**What it cost.** Up to two more searches of the traveller's data for each such setting that has changed. It is a judgement like the others of Y10c: the stored call may be for another object.
