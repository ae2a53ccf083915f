# DN3. The rate was exceeded after a network outage

**How it showed.** With a `rate` of 20, a service got up to twice that in the second after its network came back. It was also known (KB28) that a frozen node sent what it had been granted when it woke.

An independent tester (a model) found it.

**The cause.** A request counted as having arrived 0.1 s after its claim. It could wait in the kernel for much longer, while its turn was given out again.

**The fix.** A turn is kept until the request is acknowledged, answered or reset, also through a failover. A node that was paused sends nothing that it was given before ([decision 1041](../decisions/1041-a-request-in-transit.md)).

**The tests.** `a_request_keeps_its_turn_of_the_rate_through_failovers`, in `crates/place/tests/transcripts/transits.rs`, and `a_node_that_was_paused_…`, in `crates/outside/src/http.rs`.

**What it cost.** A slow service gets a few percent less of its rate. After a leader's death, its requests keep their turns for about 5 s. No call begins in the second after a pause.
