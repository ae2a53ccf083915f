# UG3. `cluster up` stopped the nodes that `cluster found` needs

**How it showed.** After `cluster init` and a reboot, or on a directory that an earlier release had made, `cluster up` exited 1 and said to run `cluster found`. That waited for ever.

**Found by** an independent tester (a model).

**Cause.** `cluster up` stops the nodes that it has started whenever it fails.

**Fix.** It leaves them running if all that is missing is the operator's word.

**Test.** `lifetime::up_after_a_reboot_leaves_a_new_clusters_nodes_running_for_the_command_that_it_names`.
