# ZN3. The old replicas of a lost registry answered for a batch.

**How it showed.** Two nodes were cut off, and their registries were declared lost. `results --wait` then now and then exited 0 with half of the outcomes, and `cancel` denied a running batch.

**Found by** an independent tester (a model).

**Cause.** A node with the old map took what the old replicas lacked for what the cluster lacked, and both clients took a list of homes from any era.

**Fix.** An answer that rests on a registry's lacking something first learns of losses (`server/src/http/eras.rs`). That covers a reader's last list of homes, the lists that a node uses itself, `settle`, and "no such batch". Both clients also refuse a list from an earlier era than they know. [Decision 1080](../decisions/1080-what-shows-that-a-registry-is-not-lost.md) has the alternatives.

**Test.** `partitions:lost-registries-behind-a-partition` in `tests/cases/`.

**Cost.** With registries, each such answer costs a commit in the metadata group. While that group is down it takes half a second more, and needs more than half of the places.
