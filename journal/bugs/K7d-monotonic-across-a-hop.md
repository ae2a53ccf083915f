# K7d. `time.monotonic()` jumped ahead across a hop to a host whose clock was ahead

**How it showed.** With one place's clock three days ahead, three days passed between a reading before `travel` and one after it. A deadline that the program had computed from it passed at once.

Who found it was not recorded.

**Cause.** [K7c's fix](K7c-monotonic-followed-the-time-of-day.md) finds a jump by comparing the time of day with the place's steady clock, and two places' steady clocks cannot be compared.

**Fix.** Each machine has a steady clock of its own, which is stored as its lead over the place's. An offer carries the source's two clocks at the moment when it is sent, and the destination sets the lead from them as soon as it
receives the offer. So the time for which a hop was in doubt counts, by the source's steady clock. The time for which that last offer was under way is taken from the two times of day, unless they are over 2 s apart.
`monotonic` no longer asks where it is.

**Tests.** `a_hop_to_a_host_that_is_ahead_does_not_move_the_monotonic_clock` and the two that follow it, in `crates/place/tests/transcripts/clocks.rs`.

**Cost.** At first, `monotonic` [left out the time of an offer that was held up](K7f-a-pause-was-taken-for-a-wrong-clock.md). A hop takes two more bytes, and about 20 more once the agent has read
the time. The protocol and the data format have changed.
