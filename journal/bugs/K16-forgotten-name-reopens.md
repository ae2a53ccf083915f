# K16. A forgotten batch ran again

**How it showed.** A place was added while the only older one was down, and the older one was then declared lost. Launches under a forgotten name ran at the new place.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**The cause.** Only places keep the names of closed batches. The new place took launches without them, and nothing said that they were being given up.

**The fix.** A new place takes no launches until it has the names ([K14](K14-new-place-left-out.md)). `place declare-lost` refuses to give up the last place that has them unless it is forced, and waits while it cannot tell.

**The test.** `the_last_place_that_knows_the_closed_batches_is_given_up_only_by_force`, in `cli/tests/cluster/stale_maps.rs`.

**The cost.** If no first place would remain, `declare-lost` needs an answer from one of the added places, or `--force`. With `--force` the names are still lost.
