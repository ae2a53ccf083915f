# L7c. A buffer that grows within its budget can take more than a small host has.

**How it showed.** One agent wrote 240 MB to an `io.BytesIO`, within the default budget. On hosts of 1,000 MB, nodes were killed for their size in five of six runs, up to 18 times in 30 s.
Hosts of 2,000 MB lost none, and the same data in a list did no harm. With 450 MB and a failover to a node of 1.2 GB, an allocation failed, and the agent failed with `MachineFault`,
without the wait for a larger node that [L7b](L7b-growing-at-a-smaller-node.md) added.

A review of the fix of L7b found it. The bug is older than that fix.

**Cause.** Every collection copied each `bytearray` that had ever been resized, to release what it might have dropped from its front. The copy had no room to grow, so the next write moved it again.
The allocator keeps freed pages for 2 s (`cli/src/allocator.rs`), and the budget does not count those copies. Separately, a failed allocation went to the backstop, which did not ask for a larger host.

**Fix.** A collection copies a `bytearray` only if it has more spare room than contents, which growth alone never gives it. `waypoint run` now takes 580 MB for those 240 MB, where it took 1,258.
A step that crashes on a host that gives it less than its budget waits for a larger one, as in L7b.

**Tests.** `a_collection_does_not_copy_a_growing_bytearray` in `crates/machine/src/heap/collect.rs`, and `a_step_that_crashes_on_a_small_host_waits_for_a_larger_one` in `crates/place/tests/transcripts/backstop.rs`.
The case `places:growing-buffer-fits-a-step` has the allocator keep all freed pages, as it does in a step of under 2 s, so that the result does not depend on the host's speed.

**Cost.** A `bytearray` that has shrunk may keep twice its size after a collection, or three times if it shrank at both ends. On a host that is too small for its budget, an agent whose step crashes for any reason fails 30 s later than before.

**The rest.** A buffer that grew until the default budget stopped it still took about 850 MiB, where a step may take 768. Its capacity doubled from wherever it began, so it could move once more just short of the budget.
From 16 MiB on, its capacity is now a power of two, as the default budget is. `places:runaway-buffer-fits-a-step` then took 700 MiB, and `places:growing-buffer-fits-a-step` 680.
We did not try `dirty_decay_ms:0` in a cluster, since it changes every allocation of a node.

**What is open.** Such a step still cannot be refused, so a host of under 3 GB whose places are full may lack the room for it.
