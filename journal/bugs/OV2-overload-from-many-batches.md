# OV2. Under overload, calls with deadlines all time out if each has a batch of its own

**How it showed.** It was a known issue, the cost of [DA5](DA5-a-batch-takes-its-siblings-turns.md)'s fix. A web application that launches one batch for each request meets it.

**Found by** the model that made that fix.

**Cause.** A call that is short of time changes places only within its batch, and there was nobody else.

**Fix.** A call that is its batch's only one joins a group with its owner's other such calls. It is judged by its own batch's answers if there were any, and yields only to a call that has time enough. A batch with several calls never joins, so DA5 cannot come back.

**Test.** `deadlines_waste_few_turns_under_overload`, in `crates/place/tests/transcripts/rates.rs`, and `a_lone_call_yields_only_…` in `queue.rs`. The first has 200 agents, a `rate` of 20 and answers after 0.3 s. Without deadlines, 178 calls are answered in 10 s. With them:

| batches | 1 | 10 | 50 | 100 | 200 |
|---|--:|--:|--:|--:|--:|
| `deadline=2` | 178 | 178 | 125 | 95 | 178 |
| `deadline=0.5` | 178 | 83 | 17 | 15 | 178 |

**Cost.** A quick lone call of a new batch can be passed over among slow ones that have the same deadline.

**What is left.** The middle of the last row: `short_deadlines_waste_few_turns_if_each_batch_has_a_few_calls` is expected to fail. Letting any late call yield to another batch would mend it. But a batch whose answers were once slow would then never get the turn that could show otherwise, which was CF1.
