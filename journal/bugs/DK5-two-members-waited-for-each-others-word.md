# DK5. Two members waited for each other's word

**How it showed.** A spare node was stopped while two of the three others were replaced. The third came back with an old disk, and the spare started. Neither ever took the cluster's map. [UG1](UG1-sound-nodes-waited-for-each-other.md) had suspected this.

**Found by** an independent tester (a model).

**Cause.** A stranger's map was refused while it had any other known node in service, even one that was as far behind.

**Fix.** The node asks those witnesses, and does not wait for one that shows no newer map. See [decision 1051](../decisions/1051-which-witnesses-are-awaited.md) for the exception that keeps [KN1](KN1-a-left-out-machine-imposed-its-map.md) fixed.

**Test.** `an_old_disk_waits_for_a_witness_that_is_down_but_not_for_one_that_is_as_far_behind` in `absences.rs`, and `a_later_machine_is_refused_while_a_group_that_is_whole_has_yet_to_recover` in `restores.rs`, both of the simulator.

**Cost.** A left-out machine is believed in one more case, which no node could tell from this one: its history has replaced a replica of the metadata group, that replica is silent, and the machines that were put back have had no leader yet.
