# CA1. After `handle.cancel()`, a child is never held.

**Open.** In a launch with `--on-failure hold`, a child caught its `Cancelled` and went on, as the language allows. A later step took 5 from one row, and raised before it had added them to another.
That half step committed, and the failure was final. Without the cancel the step is dropped, and the child is held.

The same happens to an agent that a cleanup has started, although `cancel()` is documented to do nothing to it.

**Found by** an independent tester (a model).

**Cause.** `AgentStep::holds_failures` (`place/src/step/hold.rs`) requires that the step has no cancellation. That rule is for a launch that its owner has given up.
`Cancellation::ByHandle` counts too, and stays on the agent for the rest of its life. `LaunchMut::wait` likewise ends such an agent's hold at once.

**Test.** `cancelled_children:held-after-catching-cancelled` and `undo-is-held-after-a-cancel` in `tests/cases/`. Their controls leave the cancel out.
