# CF1. A call with a deadline never gets its turn

One owner kept 60 calls of 2 s queued at a service with a `rate` of 10. Another owner made four calls with `deadline=3`, which the service answers at once. None was sent, and all raised `TimeoutError`. Release 0.4 answers all four. The guide promises that "owners take turns".

**Found by** an independent tester (a model).

**Cause.** `pass_over_if_short_of_time` in `place/src/leader/outside/deadline.rs` passes over a call that has less than twice the lane's usual time left, although it has only just arrived. That time is an average over all owners and paths. `Lane::poll_call` serves such a call only once every owner's ordinary queue is empty. Databases use the same lanes. Passing over should reorder only an owner's own calls, and leave it its turn.

**Test.** `passed_over:deadline-beside-a-queue` in `tests/cases/`. Its control has a deadline of 30 s.

**Fix.** `leader/outside/queue.rs` has one order of turns. A call that is passed over goes behind its own tenant's calls, and the tenant keeps its turn. `a_call_that_is_passed_over_yields_only_to_its_own_tenant` is the unit test.

**Cost, and what is left.** If an overload comes from many tenants with a call or two each, turns go to calls that are about to end, as before [OV1](OV1-deadlines-under-overload.md). A short deadline still starves behind its own tenant's slower calls.

The fix has been compiled, but not yet run.
