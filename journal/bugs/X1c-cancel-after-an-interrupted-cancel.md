# X1c. After an interrupted `cancel B`, `cancel B ID` exited 0 and did nothing

**How it showed.** `cancel B` was interrupted while it waited for a place that was down. Later, in a healthy cluster, `cancel B ID` exited 0. The agent at that place lived on, and `results --wait` never ended.

A review of the core found it.

**Cause.** A home announces no cancellations in a cancelled batch, because the client tells every place. It took that to have happened, although it knew only that it had been told itself.

**Fix.** When one launch is cancelled, and it still runs, its home announces that even if the batch is cancelled (`State::cancel`). So does a stand-in that learns of the cancellation from a witness.

An interrupted `cancel B` has promised nothing, and must still be repeated to stop the rest of the batch. If homes finished it unasked, every `cancel B` beside a slow place would make each home send a letter to each place.

**Tests.** `a_launch_can_be_cancelled_after_a_cancel_of_its_batch_that_missed_a_place`, in `transcripts/launches.rs`, and the case `ci:cancel-after-an-interrupted-cancel`.

**Cost.** Such a launch costs the same hint and letters as any other that is cancelled alone.
