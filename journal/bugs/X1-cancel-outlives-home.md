# X1. A cancel that exited 0 was forgotten if the launch's home was then lost

**How it showed.** In the harness, `results --wait` never returned after cancels that overlapped a loss. The agents ran on.

An independent run of the project's CI found this bug before the round of fixes.

**Cause.** Only the home stored the cancellation. Its stand-in rebuilt the launch record without it.

**Fix.** `cancel B ID` succeeds only once a second place has it too (`Call::cancel`, in `server/src/http/homes.rs`). Any open place will do. Loss recovery carries it to the stand-in with
everything else that is known of the launch. If a place retires or is lost during the request, both steps are repeated.

**Test.** `a_cancellation_that_a_second_place_knows_outlives_the_home`, in `transcripts/launches.rs`.

**Cost.** A cancel of one launch takes one more commit. It does not return while every other open place is down, although the home has acted on it.
