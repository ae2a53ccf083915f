# C18b. A launch could get into a batch whose `forget` had been interrupted, and its outcome could never be read.

**How it showed.** It was found by reading. Once some places had freed their outcomes, the others took launches again when their holds ended. `results`
failed for the batch, and a repeat of the `forget` freed the new outcome.

Who found it was not recorded.

**Cause.** Nothing lasting kept launches out of the places that had not yet been told to forget.

**Fix.** After the count, every place commits a hold that never ends, under which it refuses launches as `forgotten`. Only then is anything freed.

**Test.** `a_batch_that_is_being_forgotten_takes_no_launch_again` in `crates/place/tests/transcripts/clients.rs`.

**Cost.** A forget takes one more round of commits.
