# CF10. After `--ask-again`, a call that was only ever declined raises `InDoubt`

**How it showed.** An agent was held for a 429 from an `idempotent` service. The operator added 429 to `retry_on`, and ran `retry --ask-again`. The deadline then raised `InDoubt`, although the manual promises `TimeoutError` if each attempt got such a status.

**Found by** an independent tester (a model), from the code. The test below reproduces it.

**Cause.** A stored response said only whether it was known to follow a lost answer. One that said nothing might be from release 0.4, and so was doubted.

**Fix.** A response to a clean call says so too, by a tab after its head (`Precedent`, in `place/src/outside/response.rs`). Only one that says neither is doubted.

**Test.** `a_call_that_is_made_again_after_a_plain_refusal_can_time_out`, in `crates/place/tests/transcripts/asking_again.rs`.

**Cost.** One copy of each response with a status from 400 to 599.
