# CF1. A call with a deadline never gets its turn

One owner kept 60 calls of 2 s queued at a service with a `rate` of 10. Another owner made four calls with `deadline=3`, which the service answers at once. None was sent, and all raised `TimeoutError`. Release 0.4 answers all four. The guide promises that "owners take turns".

**Found by** an independent tester (a model).

**Cause.** `pass_over_if_short_of_time` in `place/src/leader/outside/deadline.rs` passes over a call that has less than twice the lane's usual time left, although it has only just arrived. That time is an average over all owners and paths. `Lane::poll_call` serves such a call only once every owner's ordinary queue is empty. Databases use the same lanes. Passing over should reorder only an owner's own calls, and leave it its turn.

**Test.** `passed_over:deadline-beside-a-queue` in `tests/cases/`. Its control has a deadline of 30 s.

**Fix.** A call that is short of time only changes places with the newest call of its *group*: its batch's calls with about the same deadline. Each group has its own answer time ([decision 1170](../decisions/1170-passing-over-within-a-group.md)). `quick_calls_with_a_deadline_keep_their_turn_among_their_owners_slow_ones`, in `rates.rs`, shows it for one owner.

**Cost.** If an overload comes from many batches with one call each, no call has another to change places with. Turns then go to calls that are about to end, as in release 0.4.
