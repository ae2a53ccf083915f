# K8. `declare-lost` deleted the last sound copy of a place, and turned results that had been read into failures

**How it showed.** Two of a place's nodes were gone. `declare-lost` deleted the third replica with all its rows, and 30 of 30 outcomes went from `done` to `PlaceLost`. The command also accepted a healthy place.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**Cause.** A node read only the launches' names from a replica of a lost place, and only after loss recovery had already failed those launches.

**Fix.** The node keeps the replica's whole state until it has written the rows and outcomes to `lost/` in its data directory, and has given the outcomes to the stand-in (`node/src/node/salvage.rs`).
Loss recovery judges no launch until each node that had a replica has done so, or has been silent for 3 s. A replica may not know which of its last entries were committed, so all count. Where two replicas differ,
the more up-to-date log wins, and an outcome is ignored if one of its launch's agents was seen alive. The replica's agents are reported with their images. `declare-lost` refuses a place that still serves, unless it is given `--force`.

**Tests.** `the_last_copy_of_a_lost_place_keeps_its_outcomes_and_its_rows` in `cluster/lost.rs`, and `outcomes_on_a_surviving_replica_do_not_change` and
`an_agent_on_a_surviving_replica_is_reported_with_its_state_wherever_its_home_is` in `transcripts/launches.rs`.

**Cost.** `declare-lost` takes about 7 s longer for a place whose nodes are down. Scripts that give up a healthy place need `--force`. The formats of the log, packets and the map change.

[K8c](K8c-a-replica-that-returns-late.md) covers a surviving node that is down during loss recovery.
