# X2. With much fuel, `now()` ran hours ahead and then went back.

**How it showed.** One large `pow` put the agent's reading 64,000 s ahead, and its next step read the real time.

An independent check of earlier fixes found this bug before the round of fixes.

**Cause.** Within a step the time advanced with fuel without a bound, but the next step accepts a lead of only 2 s.

**Fix.** Fuel advances the time by half a second at most. After that only the calls of `now()` do, which is slower than real time, so a loop
that polls the clock still ends.

**Test.** In `crates/place/tests/transcripts/`: `no_amount_of_fuel_makes_an_agents_clock_go_back`.

**Cost.** A long computation could no longer watch the clock: see [X2b](X2b-watching-the-clock.md).
