# K4d. A leader that has handed over gets its place back only after a minute.

**This is open.** It loses nothing, and the place serves meanwhile.

**How it showed.** The simulator's audit has 180 s. It waits for each place to be led by its first replica, and later for unused code to be freed. A few seeds with lasting cuts took longer: in one, a node
whose clock ran slow kept a leadership for 95 s after every link was mended. The limit had been stretched for such seeds, and is 180 s again.

The simulator's random seeds found this bug.

**The cause.** A leader that cannot reach or fill a member hands over, and the others avoid it for a minute ([K4b](K4b-a-leader-out-of-reach.md), [K6](K6-moves-that-make-no-progress.md)).
Nothing tells them that its link works again. At 8d0f41d such a leader never handed over, so it led at once after the mending, but large requests stalled until then.

**What was tried.** Nothing was built. A shorter time would give the place back more often to a node that is still broken, and each time a large request waits for about 8 s.

**The test.** `a_leader_that_has_handed_over_leads_again_soon_after_its_links_are_mended` in `sim/src/regressions/stalls.rs` is expected to fail.
