# R14b. A node that was paused just as another died stalled their places for good

**How it showed.** One node of three was killed, and a second was paused for 10 s at the same moment. When it woke, the place did not serve, although it did before [R14](R14-restored-with-its-memory.md) was fixed.

[The independent check of the promises](../decisions/111-checking-the-promises.md) found this bug.

**The cause.** Any gap of 5 s was taken for a possible restore, so the node recovered again. That needs an answer from the dead node, which the two had had no time to exclude.

**The fix.** After such a gap the node first listens for pings on a connection that is older than the gap (`server/src/transport/vigil.rs`). The kernel keeps a paused process's connections alive, whereas
those of a machine that ran on after its snapshot have moved on or timed out. The node recovers again only if none has survived.

**The tests.** The case `replication:paused-beside-a-dead-node`, and `only_an_old_connection_that_still_brings_packets_shows_that_a_gap_was_a_mere_pause` in `server/src/transport/tests/failures.rs`.

**The cost.** A node that wakes from a long pause listens for two pings before it goes on, or for 3 s if none comes. If its connections have broken, as when a whole machine is frozen, it still waits for the dead node.
