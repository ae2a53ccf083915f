# CA8. `cancel` cuts short an undo that was held in its first step.

A `finally` spawned an undo, which was held in its first step for a missing row. The row was loaded, and the batch cancelled. The undo ran, but the agent that it started to give the stock back ended unrun, as `Cancelled`.
The language says that a cleanup runs to its end, with every agent that it starts. So it does if the undo is held in a later step.

**Found by** an independent tester (a model), with random programs.

**Cause.** `AgentStep::held` learns that a machine is in a cleanup from its image, and an agent in its first step has none. `Resident::cancel_hold` (`place/src/agent/hold.rs`) then writes the cancellation over the boundary's `PartOfCleanup`.

**Fix.** One function says whether a step begins in a cleanup, and asks the boundary as well as the image. Holding and cancelling a retry both use it.

**Test.** `transcripts/held_children.rs`: `an_undo_that_was_held_in_its_first_step_runs_to_its_end_with_its_children`. From outside: `held_undos:held-in-its-first-step` in `tests/cases/`. Its control is `held-in-a-later-step`.

**Cost.** None. A hold that an earlier release began lacks the mark until it has been retried.
