# DS10. Salvage dropped a held agent's messages.

**How it showed.** An agent was held just after a `receive()`, and its place was declared lost with every replica up. None of its 3 messages was among the leftovers.

**Found by** an independent tester (a model).

**Cause.** Salvage read only the inboxes. Messages that have just been handed over are in the wakeup of the next step.

**Fix.** `Resident::unreceived` also reads that wakeup, whether the step is due, held, swapped out or waiting for credit.

**Test.** `the_messages_of_a_held_agent_are_salvaged` in `crates/place/tests/transcripts/leftovers.rs`.

**Cost.** None. Messages in an answer that a lost home had yet to deliver are still not salvaged, because that letter does not name its launch.
