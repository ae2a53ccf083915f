# OV1. Under steady overload, no call with a deadline was answered

**How it showed.** With 200 looping agents, a `rate` of 20, a service of 0.3 s and `deadline=2`, answers fell from 178 in 10 s to none.

An independent tester (a model) found it.

**The cause.** The oldest call in the queue had the least time left, so each turn went to one that was about to end.

**The fix.** A call with less time left than twice the usual answer takes is passed over. Such calls begin only if no other waits, the latest first. The same load on a real node then had 175 answers in 10 s and no `InDoubt`, against 176 without deadlines, in one run.

**The tests.** `deadlines_waste_few_turns_under_overload`, in `crates/place/tests/transcripts/rates.rs`.

**What it cost.** Calls with deadlines no longer begin strictly in order.
