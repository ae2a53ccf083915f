# DS10. Salvage dropped a held agent's messages.

**How it showed.** An agent was held just after a `receive()`, and its place was declared lost with every replica up. None of its 3 messages was among the leftovers.

**Found by** an independent tester (a model).

**Cause.** Salvage read only the inboxes. Messages that have just been handed over are in the wakeup of the next step.

**Fix.** `Resident::unreceived` also reads that wakeup, whether the step is due, held, swapped out or waiting for credit.

**Test.** `the_messages_of_a_held_agent_are_salvaged` in `crates/place/tests/transcripts/leftovers.rs`.

**Cost.** None.

## DS10b. A message on its way from the home was dropped too.

**Cause.** The home's answer named only a resident, so salvage could not tell whose its messages were.

**Fix.** Messages leave in a letter that names the launch and the agent. Salvage now lists every kind of letter, post and wakeup. That showed two more things that it dropped: the value that had ended a failed agent's last wait, and the report on an agent that an earlier loss had stranded.

**Test.** `a_message_on_its_way_from_a_lost_home_is_salvaged` in `crates/place/tests/transcripts/sends.rs`, and `answers:message-on-its-way-from-a-lost-home`.

**Cost.** Each such letter is longer by the launch's name and the agent's id. It needs format 14.
