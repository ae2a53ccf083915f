# K10g. After places were lost together, `results` exited 0 although a launch of a small batch was missing

**How it showed.** Three places of five were lost together. Of 40 batches with two launches each, four were read with exit status 0 and one outcome.

A review of the operator's tools found it. The case of the replica, below, was found by reading while this was fixed.

**Cause.** The list of the batches in doubt was made from the steps, records and claims at the surviving places. It left out a batch that was known only by a witness's copy, a lease or a cancellation.
It also left out one that only a replica of a lost place knew, because a replica names its launches after the loss recovery. Such a batch could still get outcomes, and then looked whole.
Its unknown ids were not refused either, so a repeat that named other first places could run a launch twice.

**Fix.** A place reports every batch of which it has any trace (`State::batches_with_traces`). If a replica's place was lost in a way that hides launches, each launch that the replica names says so
(`KnownLaunch::is_batch_in_doubt`). Its registrar and its home then add the batch to their lists. So does a witness, in case those two are one place and that is lost next.

A batch that has left no trace anywhere cannot be told from a new one. `results` exits 1 for it, but only until something is launched under its name again.

**Tests.** `two_losses_put_a_batch_in_doubt_whatever_trace_it_has_left` in `transcripts/launches.rs`, and
`a_batch_that_only_a_replica_names_is_in_doubt_after_two_losses_and_not_after_one` in `sim/src/regressions/salvage.rs`. A review of R5b's fix met the same bug
after the loss of every place, which is the case `clients:results-are-in-doubt-after-every-place-is-lost`.

**Cost.** More batches are in doubt after two losses. They include a name whose only launcher failed before it had launched anything, and a batch whose launcher began during the loss recovery. A single loss
puts none in doubt, as before. The formats of records, states and packets change.
