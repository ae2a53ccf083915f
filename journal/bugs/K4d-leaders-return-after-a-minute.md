# K4d. A leader that has handed over gets its place back only after a minute.

It lost nothing, and the place served meanwhile.

**How it showed.** The simulator's audit has 180 s. It waits for each place to be led by its first replica, and later for unused code to be freed. A few seeds with lasting cuts took longer: in one, a node
whose clock ran slow kept a leadership for 95 s after every link was mended. The limit had been stretched for such seeds, and is 180 s again.

The simulator's random seeds found this bug.

**The cause.** A leader that cannot reach or fill a member hands over, and the others avoid it for a minute ([K4b](K4b-a-leader-out-of-reach.md), [K6](K6-moves-that-make-no-progress.md)).
Nothing told them that its link worked again. At 8d0f41d such a leader never handed over, so it led at once after the mending, but large requests stalled until then.

In seed 21040032 of `--full-disks --lasting-cuts --timed`, n1's normal lane was cut from the start and mended at 14.5 s. It led its place again at 71.3 s, and the audit then waited 127 s for code to be freed.

**The fix.** A shorter time would give the place back more often to a node that is still broken, and each time a large request waits for about 8 s. So the replica that gave up must show that its links work
(`node/src/replica/probation.rs`). Every 5 s it asks the other members for sample packets. Once all have arrived it sends its own, and whoever gets those no longer avoids it.
If it has to give up again within a minute of such a return, it waits for the whole minute. The messages are those that released nodes know.

**The test.** `a_leader_that_has_handed_over_leads_again_soon_after_its_links_are_mended` in `sim/src/regressions/stalls.rs`. The simulator's audit has its 180 s and no more.

**The cost.** Up to four padded packets every 5 s for each such place, while its replica is avoided.
