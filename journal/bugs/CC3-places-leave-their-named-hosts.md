# CC3. A restore and `node add` take places off their named hosts.

**How it showed.** A places file gave each of 20 places one of five hosts. After a restore onto the same five hosts, 8 places had no replica on their host. After one `node add`, 3 had none. Neither command warned, and no command can move them back.
The guide says that a place keeps a replica on the host that was named for it.

**Found by** an independent tester (a model).

**Cause.** The map keeps only the flag `has_chosen_host`, and not the host. Only `spread.rs` reads it. `slot_to_take` in `crates/map/src/arrange.rs` gives a joining node any first slot. `restored_on` in `crates/map/src/backup.rs` deals the replicas anew and keeps the flag, which then pins the place to a host that nobody chose.

**Test.** `operator_tools:named-hosts-after-a-restore` and `operator_tools:named-hosts-after-node-add` in `tests/cases/` fail. `operator_tools:named-hosts-control` only restarts the nodes, and passes.
