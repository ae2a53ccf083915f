# KB25b. A frozen region slowed commands on other batches.

**How it showed.** With three nodes of nine stopped by `SIGSTOP`, commands took 2.6, 5.2 or 7.7 s. With the same nodes killed they took 0.1 to 1.3 s.

**Found by** an independent tester (a model).

**The cause.** A client gives up on a frozen node after 2.5 s, and then chose the next at random, so it could meet each node of the region in turn.

**The fix.** Once a node has been given up on, both clients avoid the others of its region until they answer a probe. The command does the same for a zone.

**The test.** `nodes_are_neighbours_only_within_a_region_or_a_zone` in `client/src/map_cache.rs`. The times were measured by hand, since no test asserts a speed.

**What it cost.** After one frozen node, a few requests make a detour. A command that meets a frozen node still loses those 2.5 s.
