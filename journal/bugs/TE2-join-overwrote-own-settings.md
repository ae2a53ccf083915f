# TE2. `join` overwrote the caller's own settings

**How it showed.** After the fix of [LA4](LA4-settings-after-the-hop.md), a traveller's `prec = 3` landed in a context that its caller had made since, or undid the caller's `prec = 28`.

An independent tester (a model) found it, in an attack on that fix.

**The cause.** `join` compared values, and took a setting that equalled its first value for one that nobody had assigned.

**The fix.** Each assignment is stamped with the number of the latest call of `agent`, and `join` compares stamps. `reset` and the end of a `localcontext` put the old stamps back.

**The test.** Thirteen more lines of `joining_brings_back_what_a_plain_call_would_have_left`.
