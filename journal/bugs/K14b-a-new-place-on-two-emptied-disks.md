# K14b. A new place halts if two of its nodes were down with emptied disks when it was added

**This is open.**

We found it, on restoring the simulator's strict form of `place add`.

**How it showed.** A review of the fault tests found that the simulator's operators did not add a place while two disks were bad ([entry 114](../decisions/114-how-the-fault-tests-differ.md)). We took that
restraint out, and scripted what it had avoided. Two nodes that share no group lose their disks, and go down just after `place add` has asked who is up. The new place is given to both. When they return it halts,
and says that no copy is left, although it has never served. `place add` does not return. If the two stay up, the place serves.

**The cause.** A node whose disk was emptied does not know which replicas it had. It counts each as lost, unless the map shows that its present run began before the place did. These two cannot tell a place
that was added while they were away from one in which they confirmed writes before they lost their disks.

**What was weighed.** `place add` already avoids nodes that are down, so this needs two that go down during the command, or too few others on separate hosts. Going on whenever no replica has an entry would
bring [R3](R3-second-history.md) back. The third replica may know that it has never answered the other two, and so that the place cannot have begun. But it would have to store that and prove it, which is a new
rule of recovery. We did not build it.

**What to do.** Declare the place lost, and add one under another name.

**The tests.** `a_place_that_is_added_while_two_nodes_with_emptied_disks_are_down_serves`, in `crates/sim/src/regressions/new_places.rs`, is expected to fail. A run of a survey that meets this
fails at once and names it. None of CI's seeds did when this was written. One of 5,500 others did: 6102467 of `--replacements --overlapping-commands`.

**Closed since.** The coordinator founds a place on the disks that its nodes have when they are up: see [explicit founding](../decisions/131-founding.md).

**What remains.** The coordinator may found the place on a report from just before a node lost its disk. At 5d25ec31, seed 5600081 of `--member-changes --other-descriptions` did so with one that was at least 0.19 s old, while a second node was down
with an empty disk. That was one of 30,090 runs. Seed 5070113 of `--member-changes --tellers` later met it too, so founding now ignores reports that are older than the place. A disk that is lost just after its report still does the same.

`a_new_place_serves_although_one_disk_is_lost_before_it_and_another_after_its_report`, in the same file, scripts this, and is expected to fail. Our first script let the node that was down keep its disk,
and the place served. So it takes two lost disks.
