# R12. A handover that a new metadata group had forgotten got stuck, or lost launch records

**How it showed.** In the simulator, a forgotten handover and a loss recovery waited for each other, and so did two handovers. One that was begun again with another successor lost the place's results.

The project's own records admitted or suspected this bug, and an independent review of replication reported it before the round of fixes.

**Cause.** The place was frozen for good, so the map had to adopt the forgotten handover, and could not while anything else was under way.

**Fix.** The map no longer adopts it. The place thaws, as it does whenever the map does not show its attempt ([K9](K9-handover-can-be-called-off.md)), and then retires afresh.
A new group's versions are far above the old one's, so its attempts have higher numbers than any that was forgotten.

**Tests.** `sim/src/regressions/handovers.rs`.

**Cost.** See K9.
