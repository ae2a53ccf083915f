# CC9. Two dead nodes take every schedule, in the cluster of the guide's own example.

**How it showed.** A cluster had five nodes and 60 places, with no regions. A schedule ran at a place on other nodes than n0 and n1. Those two died, and the operator followed the guide to giving up a place.
36 places served, and n2 had a sound replica of the keeper and of both copies. `schedule list` exited 0 with nothing, and no command had named the schedules. With 62 places the schedule survives.

**Found by** an independent tester (a model).

**Cause.** `other_keepers` in `crates/server/src/http/schedules/store.rs` takes places a third of the way round, and places are dealt to nodes in turn. If that step is a multiple of the number of nodes, the copies usually share all their nodes with the original.
That is so for 4 nodes with 12 or 60 places, 5 with 15 or 60, and 6 with 18. Salvage ignores a lost replica's schedules, and `lost/` does not have them either.

**Test.** `lost_ticks:schedules-after-two-nodes-die` in `tests/cases/` fails. `lost_ticks:schedules-control` has 62 places, and passes.
