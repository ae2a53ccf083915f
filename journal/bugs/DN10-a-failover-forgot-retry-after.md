# DN10. A failover forgot the `Retry-After` of a repeat

**How it showed.** A service asked for 20 s, and the next attempt came right after a rolling restart.

An independent tester (a model) found it.

**The cause.** That pause was stored for a status in `retry_on`, and kept only in memory for a withheld response.

**The fix.** One function takes every pause that a service asks for, and stores it.

**The tests.** `a_repeat_waits_for_its_retry_after_through_a_failover`, in `crates/place/tests/transcripts/repeats.rs`.

**What it cost.** Nothing. It needs format 15.
