# S4. A hop stayed in doubt for ever if links lost only large packets, although a detour worked.

**How it showed.** Hops of 600 KB between two nodes that lost large packets to all but their neighbours never ended.

An independent review of large clusters reported this bug before the round of fixes.

**The cause.** Paths were tested only with tiny pings, so the shortest detour won although it had a bad link.

**The fix.** A detour that answers is pinged again with 10 KB of padding, and the first that carries it both ways is preferred. The usual path must carry padding too before it replaces a detour, and when retries go on
although it has just answered. The control lane is never padded.

**The tests.** `a_large_command_takes_a_detour_that_carries_large_packets` in `sim/src/detours.rs`, and the case `scale:hop-despite-lost-large-packets`.

**The cost.** Some tens of KB every few seconds for each destination that needs a detour or keeps needing retries. Pings have a new field.
