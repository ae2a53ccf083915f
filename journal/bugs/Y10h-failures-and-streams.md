# Y10h. `join` left a wrong guess standing if the inner agent had failed, or if it was about a stream (parts of Y10c, Y18c and Y18d)

**How it showed.** A seeded caller caught `AgentFailed`, and then drew the number that `f` had drawn, or other numbers than CPython's. It got back a context variable and a precision that `f` had failed to restore.
It also got back a `sys.stdout` that `f` could have restored and had not. And it kept `f`'s precision for good if `f` restored that by `setcontext` of a copy.

Who found it was not recorded.

**The cause.** Only a result carried the state with which `join` [corrects the guess](Y18e-join-corrects-the-guess.md). Nothing showed who had assigned a stream since the hop.
Decimal settings were compared only within one context.

**The fix.** The failure of an inner agent that raised an exception carries the same state, and its home gives that to whoever joins it. The machine counts the assignments to each stream, and `join` gives the caller
`f`'s stream again if neither has assigned it since the hop. A call of `setcontext` counts as a way to restore a setting, and `join` takes the settings of the context with which `f` ended.

**The tests.** `tests/agents/join_corrects_after_a_failure.py`, and `by_a_copy` in `tests/agents/caller_gets_its_traps_back.py`. Their output is CPython's.

**What it cost.** A failure has one more field, so the protocol and the data format have changed. The field holds 2.5 KB if the generator is seeded, and is not kept in the report.
The stops of Y18e now apply to inner agents that have failed too.
