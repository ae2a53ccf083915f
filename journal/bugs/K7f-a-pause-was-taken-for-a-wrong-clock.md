# K7f. With every clock right, `time.monotonic()` left out the time for which a hop's destination was paused

**How it showed.** Two of three nodes were paused for 7 s while 30 agents hopped. For ten of them, `time.monotonic()` then lagged 7 s behind `time.time()`. Before [K7d's fix](K7d-monotonic-across-a-hop.md), none did.

Who found it was not recorded.

**Cause.** An offer that had waited in a socket for over 2 s looked like one from a host whose clock was behind.

**Fix.** An offer says whether its node has heard of a clock that is ahead of its own. If it has not, up to two minutes count as time under way.

**Test.** `a_held_up_offer_is_told_from_a_clock_that_is_as_far_ahead`, in `crates/place/tests/transcripts/clocks.rs`.

**Cost.** One more byte in the offer of an agent that has read the time. One offer cannot show whether it was slow or a clock is wrong, so two corners remain (K7g). An offer that is held up for over two minutes is still taken for a wrong clock.
And a clock that is up to two minutes ahead moves `monotonic` if the source has not heard that clock, because it has only just jumped, or because the two nodes share no place.
