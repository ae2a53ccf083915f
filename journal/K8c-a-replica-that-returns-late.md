# K8c. The outcomes on a replica that was down during `declare-lost` never reached their owner

**How it showed.** All three nodes of a place were killed, the place was declared lost, and one node was started again. `results` showed none of the 10 outcomes that it held
(`known:outcomes-on-a-node-that-is-down`). The images of the agents on that replica were deleted.

**Cause.** Loss recovery cannot wait for a node that may never return, and the stand-in ignored whatever came after it had judged a launch.

**Fix.** An outcome that a stand-in gives for a lost home is provisional, unless one of the launch's agents was seen alive. It records what it rests on (`Trust`), and a replica with
better evidence replaces it, at the same position in the list, so that a reader still gets each launch once (`place/src/state/salvage.rs`). A late image becomes the whole state of its agent's report ([K8f](K8f-late-images.md)).
Replicas that were cut off may end a launch after it was reported as lost. That must not change the report, so the outcome that came first by the time of day is kept.

To withhold the reports until every holder had answered or been removed would have changed no outcome at all. But `declare-lost` would then never finish in its usual use, with three dead nodes.

**Tests.** `a_replica_that_returns_after_the_loss_recovery_restores_its_outcomes_and_states`, the two tests after it and
`an_ending_that_may_not_have_been_committed_is_a_report_until_another_replica_confirms_it` in `transcripts/launches.rs`, and
`an_outcome_that_was_read_comes_back_with_the_leader_whenever_that_returns` in `sim/src/regressions/salvage.rs`. With `--losses`, the simulator now reads the outcomes of lost homes again at the end.

**Cost.** While the node is down, its outcomes still read `PlaceLost`, so a reader may see them change twice. Each outcome is stored with a time. If the lost place's clock was ahead of the
stand-in's by just so much that a launch seems to have ended between its report and the node's return, that outcome reaches only the files. The formats of records and packets change.
