# TC1, TC2, TC7 and TC8. After `accept-loss`, launches vanish or run twice.

**How it showed.** A repeated `launch` acknowledged 10 and ran 1, and `results --wait --check` exited 0 (TC1). An agent that had hopped in vanished with no report (TC8). A repeated launch doubled its effect at a healthy place (TC2). A launch ran in a cancelled batch (TC7).

**Found by** an independent tester (a model).

**Cause.** The audit asked only what the place had sent, and let an idle place skip those numbers. But a place that is idle in an old copy has still forgotten whatever made it send.

**Fix.** The audit compares both directions of every channel, and a place that has forgotten any handoff halts, so that a loss recovery reports the work. Cancellations, closed batches and new tables are told again. See [610](../decisions/610-an-audit-in-both-directions.md).

**Test.** `crates/place/tests/transcripts/audits.rs`, `crates/sim/src/regressions/audits.rs`, `losses:forgotten-work-is-reported` and `losses:forgotten-commands-are-repeated`. Four cases in `tests/cases/old_disks.py` first showed the bugs.

**Cost.** A place that had work in the forgotten time must now be declared lost, which gives up its name. Each retirement costs one more commit at every place. All but TC2's fix needs format 14.
