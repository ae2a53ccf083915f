# DN9. Cancelling a cleanup's agent made its failure final

**How it showed.** `handle.cancel()` rightly raised nothing in an undo that a `finally` had spawned. But when the undo failed, its half-done step committed instead of being held.

An independent tester (a model) found it.

**The cause.** No step with a cancellation held its failure, and the home does not know which agents are part of a cleanup.

**The fix.** Such a step holds its failure, and tells the home to withdraw the cancellation. Only dropping the cancellation in the step made an endless loop, because the home ended each new hold at once.

**The tests.** `an_agent_that_a_cleanup_has_started_is_held_although_it_was_cancelled`, in `crates/place/tests/transcripts/cancelled_children.rs`.

**What it cost.** A new post, so it needs format 16. An agent that is already held when it is cancelled runs its failing step once more.
