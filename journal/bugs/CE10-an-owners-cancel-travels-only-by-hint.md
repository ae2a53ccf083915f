# CE10. An owner's cancel travels only by hint.

A launch's only agent waited in a cleanup's `receive`, which had begun in format 13. Its owner cancelled it. With every hint lost, the agent left its cleanup and went on for ever.

**Found by** an independent reader (a model), who made a weakened test strict again ([decision 1002](../decisions/1002-a-second-reading-of-changed-tests.md)).

**Cause.** The home interrupts the wait, and so issues no cancellation, and answers the command. The step finds the cleanup and waits again, and only then does the home issue one. Letters went only for a command that still waited.

**Fix.** Every owner's cancellation of one launch that a home issues gets letters, whether or not a command waits (`Announcer::note`). A new leader finds them in the state, so this also covers a command that was interrupted before a failover.
A launch whose batch is cancelled is left out, since the client tells every place of that.

**Test.** `transcripts/cleanup_agents.rs`: `an_owners_cancel_ends_such_a_launch_without_any_hint`, which was expected to fail.

**Cost.** A new leader reads its list of cancellations once. For such a wait the command is still answered before the letters are sent, as it was in release 0.4.
