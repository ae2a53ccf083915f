# DA5. A batch takes the turns of its owner's other batch

**How it showed.** The operator's batch kept 60 calls of 2.6 s queued at a service with a `rate` of 10, each with `deadline=3`. Another of the operator's batches made eight calls with the same deadline, which the service answers at once.
In three runs, 3, 1 and 4 of the eight were sent, and the others raised `TimeoutError`. Release 0.4 answers all eight, and so did the build before the fix of [CF1](CF1-a-deadline-never-gets-its-turn.md).
The guide lets a call change places only if it has "too little time left for an answer", and these had nearly all of their 3 s.

**Found by** an independent tester (a model).

**Cause.** In `crates/place/src/leader/outside/queue.rs`, turns go by tenant, but a `Group` and its answer time go by owner. The quick call is judged by the slow batch's answers, and gets the ticket at the end of that batch's queue.

**Test.** `sibling_batches:same-deadline` in `tests/cases/`. In its control the slow calls have a deadline of 10 s.

**Fix.** A group is one batch's calls, and not one owner's ([decision 1170](../decisions/1170-passing-over-within-a-group.md)). That also covers an owner with a token, whose batches are one tenant. `a_call_is_not_judged_by_the_answers_to_another_batch`, in `queue.rs`, has both.

**Cost.** An overload from many batches with one call each is served oldest first, as in release 0.4.
