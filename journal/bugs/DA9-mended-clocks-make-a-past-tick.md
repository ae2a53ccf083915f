# DA9. Before `finalize`, clocks that have been mended make a past tick

**How it showed.** Four nodes started with clocks that were two hours slow, and the clocks were then put right. Of 25 daily schedules that were set afterwards, 3 and then 4 ran the tick of an hour before. No clock was wrong by then.
Ticks are promised to begin after `set`. It takes a cluster that is upgraded but not finalized, and a node with no replica. Release 0.4 is right, and so was the build before the fix of [CD7](CD7-one-wrong-clock-makes-a-tick-that-is-not-due.md).

**Found by** an independent tester (a model).

**Cause.** `times_at_keepers_nodes`, in `crates/server/src/http/schedules/clock.rs`, takes each node's clock at its start plus the time since. Those outvote the serving node's own clock for as long as the nodes run. [Decision 1160](../decisions/1160-schedules-before-finalize.md) names the weakness, but no page for users does.

**Fix.** A node that is asked for metrics without history now tells its clock as it is, and marks that by the page's `from`. No format changes, and no release uses the time of such a page for anything else.
The time of a node of release 0.4 may be out of date, so it only widens the bounds: a tick is due by the earlier of it and the asker's clock, and `set` goes by the later.

**Cost.** While most of the keeper's nodes still run release 0.4, a fast clock, or one that was fast when those started, delays `set` and `resume` at a node with no replica.

**Test.** `mended_clocks:set-before-finalize` in `tests/cases/`. One control is finalized, and the other's clocks were never wrong.
