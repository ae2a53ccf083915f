# D6b. An address that one machine had edited before the first start entered the map

**How it showed.** n0's `cluster.json` had another address for n2. From the first change to the map onwards, every node and client used it.

Who found it was not recorded.

**The cause.** The checksum leaves addresses out, and the metadata group's first document was its leader's own copy of the first map.

**The fix.** Before a node builds on the first map, it asks two others for their copies, and takes each node's entry from the majority (`node/src/node/first_map.rs`). That also applies when the group is founded again.
So an edit to every copy still enters the map, as the documents promise.

**The test.** `an_address_that_one_machine_has_edited_before_the_first_start_stays_on_that_machine` in `crates/cli/tests/cluster/disks.rs`.

**The cost.** Two more copies of the map are sent when a cluster first starts. If no peer confirms the node's copy, it waits up to 5 s, and then uses its own.
