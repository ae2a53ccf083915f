# TR13. Short waits for locks still made a statement time out, if they came early, if no connection was free, or if `timeout` was over 384 s.

**Found by** an independent tester (a model).

**Cause.** Only a statement's second half was watched, a failure of the watcher counted as no waiting, and the server closed a watcher that was idle for 8 s.

**Fix.** Watching begins after a sixth, the watcher sends heartbeats and reconnects, and a statement that could not be watched gets two more runs.

**Test.** `short_waits_for_locks_do_not_count_if_they_come_first_or_cannot_be_watched` in `crates/cli/tests/cluster/sessions.rs`. The long timeout has none, because it would take eight minutes.

**Cost.** With no connection to spare, a statement that is too slow takes three timeouts to fail.

**What is left.** A statement that is held up in all three of those runs fails.
