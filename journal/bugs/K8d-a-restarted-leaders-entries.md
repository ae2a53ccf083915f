# K8d. Salvage gave a launch the result of an uncommitted step, if the deposed leader had restarted

**How it showed.** As [K8b](K8b-deposed-leaders-entries.md), with a restart of the surviving leader before `declare-lost`.

Who found it was not recorded.

**Cause.** A disk said neither that its replica had led, nor how far it had committed.

**Fix.** The hard state has the last term in which the replica led. A leader writes its commit index whenever it applies a record that ends a launch, and a reply with an outcome waits for that
write. So every outcome that it has shown is known to be committed after a restart. Its later entries are *doubtful* (`Tail`, in `node/src/disk.rs`). Their rows are still set aside, but a launch that ends in one is reported as
`PlaceLost`, with its value as the variable `result`. Another replica's outcome takes precedence.

**Tests.** `a_step_that_a_deposed_leader_never_committed_gives_no_outcome_after_a_restart` in `sim/src/regressions/salvage.rs`, which was expected to fail. The test after it cuts the power at the moment when
the owner has the outcome. `an_ending_that_may_not_have_been_committed_is_a_report_until_another_replica_confirms_it` is in `transcripts/launches.rs`.

**Cost.** One more small write at the leader for each record that ends launches, and an outcome reaches its reader one sync later. Hops are not affected. The log's format changes.
If the other two replicas committed a doubtful entry and were then both lost, its outcome becomes a report: nothing on the last disk tells that case from K8d.
