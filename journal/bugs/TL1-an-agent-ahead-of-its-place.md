# TL1. An agent that was ahead of its place hid later rows

**Found by** an independent tester (a model), on real processes.

**How it showed.** A follower of rows keyed by `now()` saw 205 of 210. Steps that made children shared a time, and overwrote rows.

**Cause.** Fuel and children move an agent's clock, but the gate was told only the place's time.

**Fix.** The gate gets the readings that the program got, and the place's clock passes them before the step is recorded. A step that nobody can notice no longer moves the start of the next in its series. See [decision 700](../decisions/700-a-step-takes-effect-at-the-times-it-has-seen.md).

**Test.** `an_agent_that_has_put_itself_ahead_hides_no_later_row` in `crates/place/tests/transcripts/time_order.rs`.

**Cost.** An agent that is over 10 ms ahead waits before its next effect.
