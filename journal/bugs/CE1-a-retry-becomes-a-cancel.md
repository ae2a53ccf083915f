# CE1. The retry of a cancelled child never runs its held step.

A parent called `cancel()` on a child that was in a call. The call took 5 units and returned, and the next step failed before it had booked them, so the child was held.
The owner mended the data, and `retry` exited 0. But `Cancelled` was raised at the call, the step never ran, and the launch was `done` with no failure. The 5 units were gone.

A retry is promised to give the wait's old answer, and a cancelled call to return normally. Without the failure, or without the cancel, the units are booked.
The same happens if the cancel comes before the child's first step, or while it is held in a cleanup. It then loses the rest of the step that follows the cleanup.

**Found by** an independent tester (a model).

**Cause.** `AgentStep::cancel_retry` (`place/src/step/hold.rs`) makes any cancellation end the hold of a resident that has just been retried. Since the fix of CA1, a cancellation through a handle outlasts a hold, and so it meets every retry. Release 0.4 did not hold such a child.

**Fix.** A cancellation through a handle never undoes a retry. Only the home lets it end a hold, and the home then reports the failure. So the retried step runs, and `Cancelled` comes at the next wait. That goes for a `cancel()` that arrives just after the retry too, which lost the failure in the same way.

**Test.** `transcripts/held_children.rs`: `a_retry_runs_the_held_step_of_a_child_that_has_yet_to_get_its_cancelled`. From outside: `retried_children:retry-after-a-cancel` in `tests/cases/`.

**Cost.** It holds only after `upgrade finalize`. Before that, a step that failed again could not be held.
