# CC3. Places left the hosts that were named for them.

**How it showed.** 8 of 20 places were elsewhere after a restore on the same hosts, and 3 of 20 after one `node add`.

**Found by** an independent tester (a model).

**Cause.** The map keeps only a flag. A joining node ignored it, and a restore dealt the places anew.

**Fix.** A joining node takes such a place's first slot only if it is on the same host, a slot that must move prefers that host, and a restore deals it there again.

**Test.** `a_place_stays_on_its_named_host_when_a_node_is_added_or_the_cluster_is_restored` in `map/src/crowding.rs`, and `operator_tools:named-hosts-after-a-restore` and `named-hosts-after-node-add` in `tests/cases/`.

**Cost.** A new node leads fewer places. A place whose host was down for longer than `replace_after` loses the flag, and is not sure to return there, because the map does not store the host's name.
