# RA5. `perf_counter` misses a sleep after a hop.

After a hop from a host that was 0.8 s ahead, `sleep(0.5)` measured 0 s.

**Found by** an independent tester (a model).

**Cause.** `Traveller::set_clock_by` took the difference of the two times of day for the time in transit, even if it was negative. The agent's steady clock went back, and counted nothing until it had caught up.

**Fix.** The time in transit is never negative.

**Test.** `transcripts/timed_readers.rs`: `perf_counter_counts_a_sleep_after_a_hop_to_a_host_that_is_behind`.

**Cost.** An agent that goes back and forth between two hosts gains their difference on each round trip. Its waits never look short. That gain was [a bug](CE9-steady-clocks-gain-on-each-round-trip.md), whose fix replaces this one.
