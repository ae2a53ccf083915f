# K11. Failed agents' states filled the nodes' memory, and nothing refused

**How it showed.** 400 agents of 2 MB failed, and the nodes held 834 MB each with `agent_memory` at 64 MiB. Sixty agents of 200 MB got all three nodes killed.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**Cause.** Outcomes and their saved states were in no sum.

**Fix.** They are in [the account of memory](H1-agents-that-keep-spawning.md), and saved states also count against `agent_memory`. The owner's further launches get `busy`,
with the advice to forget. An owner that holds little is still served, and its launches start ahead of those that cannot.

**Test.** `the_states_of_failed_agents_keep_out_their_owners_launches_and_nobody_elses` in `crates/place/tests/transcripts/room.rs`, and the cases `known:failure-states-fill-the-nodes` and `runaway:failed_states`.

**Cost.** After a bad release, its owner must forget the batch before it can launch much more. Records, states and packets have new fields.
