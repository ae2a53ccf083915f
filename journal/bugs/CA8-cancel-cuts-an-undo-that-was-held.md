# CA8. `cancel` cuts short an undo that was held in its first step.

**Open.** A `finally` spawned an undo, which was held in its first step for a missing row. The row was loaded, and the batch cancelled. The undo ran, but the agent that it started to give the stock back ended unrun, as `Cancelled`.
The language says that a cleanup runs to its end, with every agent that it starts. So it does if the undo is held in a later step.

**Found by** an independent tester (a model), with random programs.

**Cause.** `AgentStep::held` learns that a machine is in a cleanup from its image, and an agent in its first step has none. `Resident::cancel_hold` (`place/src/agent/hold.rs`) then writes the cancellation over the boundary's `PartOfCleanup`.

**Test.** `held_undos:held-in-its-first-step` in `tests/cases/`. Its control is `held-in-a-later-step`.
