# L1. Waiting launches could fill a node's memory allowance, and then none of them ever started

**How it showed.** With no fault, a stream of launches with large arguments stopped for good. Tens of thousands were acknowledged and waited, no agent ran,
and `launch` never returned.

An independent review of places reported this bug before the round of fixes.

**Cause.** One flag said that agents and waiting launches together held more than `agent_memory`. It stopped the node from accepting launches, and also
from starting those that waited. Only a start makes the queue smaller, so the queue waited for itself.

**Fix.** Waiting launches count only against accepting more. A start is held back only by the agents that run, or by the disk.

**Test.** `waiting_launches_start_although_they_fill_the_allowance_for_new_ones` in `crates/place/tests/transcripts/bounds.rs`, and the case
`places:waiting-launches-start`.

**Cost.** Agents and waiting launches together can reach twice `agent_memory`.
