# ZN2. A removal left two replicas in one region, or on one host.

**How it showed.** A region was cut off for five seconds during `node remove`. The replicas of the registries and the map went to another region for good, with no warning.

**Found by** an independent tester (a model).

**Cause.** Choosing a node preferred another region, zone and host, but only the zone was ever restored.

**Fix.** One score, a group's crowding (`map/src/crowding.rs`), serves for choosing, for mending and for the warning of `status` and `node remove`. It replaces the repair that knew only zones.

**Test.** The tests in `crowding.rs`.

**Cost.** A cluster that is crowded already moves replicas after the upgrade. `status --wait-healthy` does not wait for a move that has yet to begin, since a full disk or an older coordinator would then hold up a restart for ever.
