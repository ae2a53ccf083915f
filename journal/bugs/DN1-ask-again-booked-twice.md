# DN1. `retry --ask-again` booked an order twice

**How it showed.** An idempotent service booked an order, and its answer was lost. The repeat got a 403, for which the agent was held. Asked again, the call had a new key.

An independent tester (a model) found it.

**The cause.** A call was judged by its last status. The evidence of the earlier attempt was dropped with the answer.

**The fix.** An HTTP call that is made again keeps its key, and is not clean if its response may have been to a repeat ([decision 1040](../decisions/1040-only-a-clean-call-times-out.md)).

**The tests.** `a_call_that_is_made_again_…`, in `crates/place/tests/transcripts/asking_again.rs`, and the simulator's `outside/repairs.rs`.

**What it cost.** A service that stores a refusal under its key gives it again. On an idempotent binding, such a call raises `InDoubt` at its deadline.
