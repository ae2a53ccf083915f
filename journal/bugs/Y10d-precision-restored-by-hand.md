# Y10d. A precision that an inner agent restored by hand after its hop stayed changed for its caller

**How it showed.** `f` saved `getcontext().prec`, set it to 2, hopped and put it back. The caller of `agent(f)`, which had not used decimals yet, went on with 2. It had 28 before the fix of Y10b, as in CPython.

Who found it was not recorded.

**The cause.** `agent` took back a decimal context that had been replaced, but not one that had been changed in place.

**The fix.** The precision and the rounding go back if the code that the traveller has yet to run assigns to an attribute of that name, and does not mention `localcontext`.

**The test.** `in_place` in `tests/agents/caller_keeps_lasting_changes.py`.

**What it cost.** A few instructions for each call of `agent`. It is a judgement like the others of Y10c, so a later assignment that is no undoing also takes the change back.
A stream that is restored through `stack.callback(setattr, sys, "stdout", old)` is [Y10e](Y10e-stored-setattr.md).
