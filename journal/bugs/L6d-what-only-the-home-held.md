# L6d. When a launch failed or was cancelled, unread messages and the values of children that were not joined were not reported

**How it showed.** A child returned, or sent a message. `main` then raised or was cancelled before it called `join` or `receive`. Its state had only the child's handle. The message was counted as a dead letter, and the value was nowhere.
The same happened to the mail of a child that failed, to a message, reply or value that was given to a step which was then discarded, and to messages that were sent while a lost home was down.

Who found it was not recorded.

**Cause.** Both wait at the home, which dropped them with the launch's record. They are in no agent's state, and a child that has returned has not failed, so it has no report.

**Fix.** An outcome in which any agent has failed has *leftovers* (`place/src/leftovers.rs`). They are counted as saved states are, and `inspect --full` shows them, in the command, the API and the Python client.
`failures` and `results` are unchanged. A failed agent sends the messages that it had been handed back to its home. A value counts as taken once the agent that joined it has committed another step.

**Tests.** `what_a_child_returned_or_sent_is_kept_if_main_fails` in `transcripts/launches.rs`, which was expected to fail until now, `transcripts/leftovers.rs`, and `cluster/reports.rs`.

**Cost.** Leftovers take room until the batch is forgotten. So that they cannot fill a place, [there are limits](../../docs/api.md#leftovers), and `complete` is false if one was reached.
So `cancel` alone no longer frees the room of unread messages, and they count towards what `place retire` can hand over.
`inspect --full` takes longer: 35 s for 270,000 small messages, on a busy machine. A launch in which nothing fails holds up to 1 MiB of dead letters until it ends. The formats of records, states and packets change.
