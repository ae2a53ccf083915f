# DS4. A lost agent's POST was sent after its launch had ended.

**How it showed.** The call waited at another place for a service that was down, and left when that came back.

**Found by** an independent tester (a model).

**Cause.** Nothing ended the calls of agents at a place that was declared lost.

**Fix.** The leader treats them as killed, and holds the loss recovery back until they are spent ([540](../decisions/540-the-leader-owns-every-attempt.md)).

**Test.** `the_call_of_an_agent_that_is_lost_is_withdrawn` in `crates/place/tests/transcripts/attempts.rs`.

**Cost.** A loss recovery may wait for one commit or one fence.
