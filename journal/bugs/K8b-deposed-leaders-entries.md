# K8b. Salvage gave launches results from steps that a deposed leader had never committed

**How it showed.** In the simulator, a leader was cut off just before an agent's last step. The other two replicas took the step again, and the owner read the result. Those two were then lost,
and after `declare-lost` the launch was `done` with another value.

Who found it was not recorded.

**Cause.** The fix for [K8](K8-salvage.md) counted every entry of a surviving replica as committed. That is nearly always true of a follower. But a leader knows which of its own entries it never saw committed.

**Fix.** Salvage leaves those out (`Raft::tail`). Their launches are reported as `PlaceLost`, with the last committed state.

**Test.** `a_step_that_a_deposed_leader_never_committed_gives_no_outcome`, in `sim/src/regressions/salvage.rs`.

**Cost.** If a later leader did commit such an entry, and both other replicas were then lost, its outcome becomes `PlaceLost`.

[K8d](K8d-a-restarted-leaders-entries.md) covers a leader that has restarted.
