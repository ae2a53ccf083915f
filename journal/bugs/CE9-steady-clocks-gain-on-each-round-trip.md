# CE9. `time.monotonic` gains two hosts' difference on each round trip.

An agent made 50 round trips between hosts whose clocks were a second apart. The launch took 4.7 s, and `time.monotonic` and `time.perf_counter` both showed 53.5 s. Under release 0.4 they showed 2.0 s of 2.8.
So a program's own deadline around its hops ends early, on clocks that are within the 2 s that the reference allows.

**Found by** an independent tester (a model).

**Cause.** Since the fix of RA5, `Traveller::set_clock_by` (`place/src/agent/resident.rs`) counts a hop to the clock that is ahead, and never takes that back. RA5's entry names this as a cost, but the reference does not.
Once the gain between two calls is over 2 s, `monotonic` takes it for a jump back of the time of day, and adds it too.

**Fix.** A negative transit becomes a debt of at most 2 s, which travels with the agent (`TermsOption::ClockDebt`). Later transits pay it before they count. So the clock never goes back, every sleep counts, and the whole gain is at most the hosts' difference.
We rejected counting no transit at all, which loses the latency of every hop, and a debt in the library, which cannot tell a sleep from a hop.

**Test.** `transcripts/timed_readers.rs`: `round_trips_between_hosts_whose_clocks_differ_gain_no_time`. From outside: `racing_clocks:a-second-apart` in `tests/cases/`.

**Cost.** The debt needs format 16. Until `upgrade finalize` a transit may be negative, as in release 0.4, so RA5 remains until then. An agent with a debt is up to 4 bytes larger, and real time in transit pays the debt too.
