# Y10g. Decimal traps and limits that an inner agent restored after its hop stayed changed for its caller

**How it showed.** `f` set `getcontext().traps[Inexact]` or `Emax`, hopped, and restored it in a `finally`. The caller of `agent(f)` kept the change for good.

Who found it was not recorded.

**The cause.** Only the precision and the rounding were taken back.

**The fix.** So are the traps, `Emin`, `Emax`, `capitals` and `clamp`, and `join` corrects that guess in the same way.

**The test.** `tests/agents/caller_gets_its_traps_back.py`.

**What it cost.** The result of an inner agent that has a decimal context is a few tens of bytes larger. The traps go back together if the rest of `f` mentions `traps` at all, so until the join the guess can be wrong, as in Y10c.
