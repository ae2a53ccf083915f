# K8e. The outcomes on a large surviving replica still turned into `PlaceLost`

**How it showed.** A place held 400 MB of failed agents' states, and two of its nodes were killed. In one of two runs on a busy machine, `declare-lost` turned 30 of 30 results into failures, although the third node was up.

Who found it was not recorded.

**Cause.** On hearing of the loss, the node encoded the replica's whole state on its own thread, and wrote it as a blob. Its reports waited for both, and loss recovery gives a node up after about 4 s of silence.

**Fix.** The replica stays in the log as it is until the salvage is over, and a restart finds it there. Only a salvage that lasts 30 s moves it into a blob (`node/src/node/salvage.rs`).

**Test.** `a_replica_is_copied_only_if_its_salvage_lasts_and_its_outcomes_survive_restarts`, in `sim/src/regressions/salvage.rs`.

**Cost.** For up to 30 s, the log's segments that hold the replica cannot be reclaimed.
