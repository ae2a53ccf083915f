# K8c. The outcomes on a replica that was down during `declare-lost` never reached their owner

**How it showed.** All three nodes of a place were killed, the place was declared lost, and one node was started again. `results` showed none of the 10 outcomes that it held
(`known:outcomes-on-a-node-that-is-down`). The images of the agents on that replica were deleted.

Who found it was not recorded.

**Cause.** Loss recovery cannot wait for a node that may never return, and the stand-in ignored whatever came after it had judged a launch.

**Fix.** An outcome that a stand-in gives for a lost home is provisional, unless one of the launch's agents was seen alive. It records what it rests on (`Trust`), and a replica with
better evidence replaces it, at the same position in the list, so that a reader still gets each launch once (`place/src/state/salvage.rs`). A late image becomes the whole state of its agent's report ([K8f](K8f-late-images.md)).
Replicas that were cut off may end a launch after it was reported as lost. That must not change the report, so the outcome that came first by the time of day is kept.

**Tests.** `a_replica_that_returns_after_the_loss_recovery_restores_its_outcomes_and_states`, the two tests after it and
`an_ending_that_may_not_have_been_committed_is_a_report_until_another_replica_confirms_it` in `transcripts/launches.rs`, and
`an_outcome_that_was_read_comes_back_with_the_leader_whenever_that_returns` in `sim/src/regressions/salvage.rs`. With `--losses`, the simulator now reads the outcomes of lost homes again at the end.

**Cost.** While the node is down, its outcomes still read `PlaceLost`, so a reader may see them change twice. Each outcome is stored with a time. If the lost place's clock was ahead of the
stand-in's by just so much that a launch seems to have ended between its report and the node's return, that outcome is shown only by `inspect --full` ([K8n](K8n-a-wrong-clock-and-a-late-replica.md)). The formats of records and packets change.

## Why the rest is still open

Take two runs. In both, a launch returns at its home, its owner reads the result, the home's three nodes are killed, and the operator declares the home lost. In the first run the disks are gone. In the second, one node
comes back later. Until then the rest of the cluster sees the same in both runs, so it must do the same in both. It has four choices.

| it could | but then, in the first run |
|---|---|
| refuse `declare-lost` without `--force` while a replica is unreachable | the command is refused in the very case that it is for. It *is* the operator's word that the disks are gone, and scripts rely on its exit status there, as `known:launches-vanish-with-one-place` and `ci:cancel-outlives-home` do. With the flag, the same question returns. |
| withhold the launch until every holder has answered or been removed | the launch gets no report and `results --wait` never ends, which is K10 again. Knowing at a second place *that* the launch had ended does not help, since it needs a report all the same. |
| report `PlaceLost` | all is well. This is what we do, and the second run shows the bug. |
| give the result | it must have had the result at another place before anybody could read it. |

So only the last choice is a fix. It would double the room that outcomes take, add two commits to each launch, and make every outcome wait for a second place to be up and to have room. A full cluster could then
not show the results that its owner must read before `forget`. We judged that worse than a bug which needs the operator's word to be false, and did not build it.

The test that is expected to fail is `an_outcome_does_not_change_while_the_last_replica_of_its_lost_home_is_down`.

The first choice does not help even if it is narrowed to nodes that are silent and have not been removed. In `known:launches-vanish-with-one-place` and `ci:cancel-outlives-home` the nodes are just that, and the command must succeed.

A late replica adds no report and no output to an outcome, because that would change it. The agents, output and messages that only it knew of used to be deleted with it. They are now
[leftovers](L6d-what-only-the-home-held.md) of their launch (`the_mail_output_and_agents_that_only_a_late_replica_knew_of_are_kept`, in `transcripts/leftovers.rs`).
