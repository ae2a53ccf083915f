# CA1. After `handle.cancel()`, a child is never held.

In a launch with `--on-failure hold`, a child caught its `Cancelled` and went on, as the language allows. A later step took 5 from one row, and raised before it had added them to another.
That half step committed, and the failure was final. Without the cancel the step is dropped, and the child is held.

The same happens to an agent that a cleanup has started, although `cancel()` is documented to do nothing to it.

**Found by** an independent tester (a model).

**Cause.** `AgentStep::holds_failures` (`place/src/step/hold.rs`) requires that the step has no cancellation. That rule is for a launch that its owner has given up.
`Cancellation::ByHandle` counts too, and stays on the agent for the rest of its life. `LaunchMut::wait` likewise ends such an agent's hold at once.

**Fix.** A cancellation through a handle no longer makes failures final. Only the `Cancelled` that it raised is not held. The step sends `Post::Spared` before its hold, which now means that no such cancellation ends that hold. This replaces the narrower rule for a cleanup's agent.

**Test.** `transcripts/held_children.rs`: `a_child_that_fails_after_its_cancellation_is_held`. From outside: `cancelled_children:held-after-catching-cancelled` and `undo-is-held-after-a-cancel` in `tests/cases/`. Their controls leave the cancel out.

**Cost.** A parent that cancels a child and joins it waits while the child is held. It changes what replicas do, so it holds only after `upgrade finalize`.
