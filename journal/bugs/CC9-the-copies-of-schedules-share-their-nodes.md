# CC9. Two dead nodes took every schedule

**How it showed.** With five nodes and 60 places, two nodes died and their places were given up. 36 places served, and `schedule list` exited 0 with nothing.

An independent tester (a model) found it.

**The cause.** The copies were a third of the way round the places, and places are dealt to nodes in turn. So all three could be on the same nodes.

**The fix.** Copies go to the places that share the fewest nodes with the keeper, and then with each other. From five nodes on, none shares a majority with the keeper. With four, the two copies are on different nodes, so any two deaths spare one.

More dead nodes could still take them all without a word, and a change that was confirmed through a place on the keeper's own nodes could go with those. So two things were added:

- A surviving replica of any lost place gives its schedules to the stand-in, which serves only once the loss recovery is over. A revision that the keeper's replica had not seen committed ranks just above its predecessor, since it may be a deposed leader's.
- Up to 64 places have the *roster* of names (`roster.rs`). A name without a document is listed as `lost`, and pages as failing, until it is set again or deleted. More full copies would not do: a stale one could undo a `pause`.

**The tests.** `no_two_nodes_take_a_schedule_and_all_its_copies`, in `crates/server/src/http/schedules/store.rs`, and `schedules:schedules-after-two-nodes-die`, `schedules:keepers-leave-replicas` and `schedules:keepers-leave-nothing`, in `tests/cases/`.

**What it cost.** A write at those places whenever a name is added or deleted. The roster needs format 16.
