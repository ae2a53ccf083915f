# K5. One cut link and two restarts stalled a place whose three nodes were all up.

**How it showed.** The link between two followers was cut, and they restarted one after the other. Neither ever recovered.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**The cause.** A recovery question was sent only to a peer that was heard directly.

**The fix.** A question or an answer for a peer that seems dead also goes through each living member of the group, and by a detour if there is one. Both are tied to the asker's incarnation, so the longer path does no harm.

**The tests.** `two_replicas_that_cannot_reach_each_other_recover_through_the_third` in `sim/src/regressions/stalls.rs`, and the case `known:restarts-beside-a-cut-link`.
The simulator's lasting cuts now part replicas in runs with crashes too.

**The cost.** A replica that waits for a dead peer sends a few more small messages.
