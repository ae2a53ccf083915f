# K7. `sleep(3600)` returned after 6 s if all nodes restarted and one clock was wrong.

**How it showed.** One node came back with its clock a day ahead, and every sleep ended at the places that it led first.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**Cause.** The new leader alone estimated the outage, from its own time of day.

**Fix.** A packet with items carries its sender's time of day to a neighbour. A leader records the offset of its steady clock from the
latest clock that it has heard of, and a new leader estimates the outage by the earliest. The first half covers a clock that was behind
before the restart, and was then corrected.

**Test.** `no_wait_ends_early_if_every_node_restarts_and_one_clock_is_wrong_before_or_after`, in `crates/sim/src/clocks.rs`.

**Cost.** Up to nine more bytes in a packet. With a wrong clock, the time since a place's last step may not count. For a cluster of one node,
see [K7b](K7b-a-lone-clock.md).
