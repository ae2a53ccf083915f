# C18. A `forget` that was refused as `still_running` could have freed outcomes.

**How it showed.** A launch over HTTP raced with `DELETE /v1/batches/B`. In 24 of 97 refusals the other places had already freed their outcomes.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** The node counted the running launches, and then told each place to forget. Nothing kept a launch from arriving in between.

**Fix.** Every place first commits a hold, under which it answers the batch's new launches as if it were full. The node then counts again, and either
frees the outcomes or ends the hold. A hold also ends by itself, so a node that dies leaves no batch closed. If a forget is interrupted after it has
freed something, and a launch gets in once the hold is over, the repeat waits for that launch and does not refuse.

**Test.** `a_held_batch_takes_no_launch_until_the_hold_ends` in `crates/place/tests/transcripts/clients.rs`, and
`a_forget_that_races_with_a_launch_and_is_refused_has_freed_nothing` in `crates/cli/tests/api/client.rs`.

**Cost.** A forget takes two more rounds of commits. There is a new command, a new change and a new field in a place's state.
