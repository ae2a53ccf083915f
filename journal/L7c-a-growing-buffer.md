# L7c. A buffer that grows within its budget can take more than a small host has.

This bug is open.

**How it showed.** One agent wrote 240 MB to an `io.BytesIO`, within the default budget. On hosts of 1,000 MB, nodes were killed for their size in five of six runs, up to 18 times in 30 s.
Hosts of 2,000 MB lost none, and the same data in a list did no harm. With 450 MB and a failover to a node of 1.2 GB, an allocation failed, and the agent failed with `MachineFault`,
without the wait for a larger node that [L7b](L7b-growing-at-a-smaller-node.md) added.

A tester who read the fix of L7b found it. The bug is older than that fix.

**Cause.** The allocator keeps freed pages for 2 s (`cli/src/allocator.rs`), and the budget does not count what a growing buffer leaves there. So the peak depends on the host's speed.
`waypoint run` took 388 MiB if pages were returned at once, 1,327 MiB if they never were, and between 646 MiB and about 1.2 GB as it is. A failed allocation goes to the backstop, which does not ask for a larger host.

**What was tried.** With `_RJEM_MALLOC_CONF=dirty_decay_ms:0` the local run stays well within the 768 MiB that a step may take. That setting changes every allocation of a node, and we had no time to test it
in a cluster under load, so it is not the default. Returning the pages only after a large buffer has moved was not built.

**Test.** The case `places:growing-buffer-fits-a-step` is expected to fail. It has the allocator keep all freed pages, as it does in a step of under 2 s, so that the result does not depend on the host's speed.
