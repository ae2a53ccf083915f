# CC9. Two dead nodes took every schedule

**How it showed.** With five nodes and 60 places, two nodes died and their places were given up. 36 places served, and `schedule list` exited 0 with nothing.

An independent tester (a model) found it.

**The cause.** The copies were a third of the way round the places, and places are dealt to nodes in turn. So all three could be on the same nodes.

**The fix.** Copies go to the places that share the fewest nodes with the keeper, and then with each other. From five nodes on, none shares a majority with the keeper. With four, the two copies are on different nodes, so any two deaths spare one. A lost replica's schedules are still not salvaged.

**The tests.** `no_two_nodes_take_a_schedule_and_all_its_copies`, in `crates/server/src/http/schedules/store.rs`, and `schedules:schedules-after-two-nodes-die`, in `tests/cases/`.

**What it cost.** Nothing.
