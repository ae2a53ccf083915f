# RM2. Small sleepers woke at all places at once.

**How it showed.** In the simulator, 20 MB of agents were awake on nodes with room for 14.

**Found by** a test.

**Cause.** Waking is paced by how much memory it takes. Since [630](../decisions/630-one-check-for-loads.md), a woken agent takes none until it is loaded, and only those of over 64 KiB were counted instead.

**Fix.** Every agent that is woken in the store counts.

**Test.** `sleepers_at_many_places_wake_no_faster_than_their_nodes_can_hold_them`.

**Cost.** None beyond the pacing that there was before.
