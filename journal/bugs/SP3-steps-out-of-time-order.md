# SP3. Steps took effect in another order than their `now()`

**How it showed.** A follower of events that were keyed by `now()` saw about 90 of 100.

An independent tester (a model) found it.

**The cause.** A step got its time when it began, and took effect when it passed the gate.

**The fix.** The gate counts the time as a read: see [decision 520](../decisions/520-the-clock-is-a-read.md).

**The tests.** `crates/place/tests/transcripts/gate.rs`.

**What it cost.** Long steps that call `now()` and write run one at a time, if they share an owner or a table.
