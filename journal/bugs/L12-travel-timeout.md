# L12. `travel` gave up at once after a long step.

**How it showed.** After a step of 2 s, `travel(place, timeout=1)` raised `Refused` at its first try.

An independent review of places reported this bug before the round of fixes.

**Cause.** The deadline came from a clock that stands still during a step.

**Fix.** The deadline is taken after the first refusal.

**Test.** In `crates/place/tests/transcripts/`: `a_travel_after_a_long_step_keeps_trying_for_its_whole_timeout`.

**Cost.** The first try no longer counts towards the timeout.
