# K7c. A deadline by `time.monotonic()` ended early if one host's clock was wrong

**How it showed.** Agents waited for 3,000 s in seven ways, while one node's clock jumped and the nodes were restarted. Only `while time.monotonic() < end: sleep(0.5)` ended early, within seconds.
After the clock had been corrected, `monotonic` would also have stood still until the time of day caught up.

Who found it was not recorded.

**Cause.** `monotonic` was the latest time of day that the agent had seen.

**Fix.** Each reading also looks at the place's steady clock. If the time of day has moved against that by over 2 s, the jump is left out. So is a jump back at a hop.
At first, a step in which `now()` had advanced by over 2 s passed for a jump, and the next reading was that much too late. The steady clock now keeps up within a step (`a_long_step_is_no_jump_for_the_monotonic_clock`).

**Tests.** `a_monotonic_deadline_keeps_its_length_through_a_jump_ahead_and_back` and `the_monotonic_clock_runs_on_after_a_hop_from_a_host_that_is_ahead`, in `crates/place/tests/transcripts/clocks.rs`.

**Cost.** A reading makes three requests of the place, where it made one.

A jump between readings at two places was [fixed later](K7d-monotonic-across-a-hop.md).
