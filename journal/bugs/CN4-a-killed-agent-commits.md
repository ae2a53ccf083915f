# CN4. A killed agent committed a payment after its batch was forgotten.

**How it showed.** A block waited for a row lock, and was killed. Ten seconds after `forget`, it began again and paid.

**Found by** an independent tester (a model).

**Cause.** The leader ended the agent, but could not tell the driver, which ran the block again after each lock timeout. Unbinding and rebinding had the same gap.

**Fix.** The leader withdraws the attempt. If its commit may have been sent, the kill waits for the answer or a fence ([540](../decisions/540-the-leader-owns-every-attempt.md)).

**Test.** `nothing_commits_after_a_kill_or_an_unbinding` in `crates/cli/tests/cluster/attempts.rs`, `crates/place/tests/transcripts/attempts.rs`, the simulator's `--killed-callers`, and the flaw `EarlyKill` of the model of slots.

**Cost.** A kill waits while a commit is in doubt at a database that is down. `resource unbind` ends that wait.
