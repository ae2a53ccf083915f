# LA4. `join` dropped a setting that an inner agent first changed after its hop

**How it showed.** `f` hopped, and then set the rounding and a context variable. After `agent(f).join()` the caller had neither.

An independent tester (a model) found it.

**The cause.** `join` settled only loans, and only what differed at the first hop was lent.

**The fix.** The traveller's result also says how things stood at the call, and `agent/returning.py` applies the differences. The caller keeps no record, because one for every
inner agent would grow without bound in a caller that never joins them. What cannot be brought back is `Unsupported`.

**The tests.** Three tests in `crates/conformance/tests/agents/lending.rs`, and the case `setting-made-after-the-hop`.

**What it cost.** An inner agent carries its callers' handles, and the decimal context's first values.
