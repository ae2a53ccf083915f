# C19d. `batches`, `stuck` and `inspect` showed the past of a leader that had been cut off, and exited 0

**How it showed.** In the simulator, a leader was cut off, and its successor took a launch. The first leader then answered that there was no batch.

Who found it was not recorded.

**Cause.** An inspection waited for a commit only [just after a pause](C19c-a-woken-leader-showed-the-past.md), so that a place which cannot commit could still be inspected.

**Fix.** An inspection now always waits for a commit, as other reads do. If that takes over a second, the node that was asked also takes a *glance*, which is the same query without the wait. If there is no commit
after 2 s, the glance is shown, and the place is listed as `unreachable`. So the HTTP answer has an `error`, the commands exit 1, and the Python client raises `Incomplete`.
Only the first page of a long answer waits.

**Tests.** `crates/sim/src/regressions/inspection.rs`, `an_inspection_waits_for_a_commit_and_a_glance_does_not` in `crates/place/tests/transcripts/inspection.rs`, and
`a_leader_that_has_just_lost_its_peers_gives_no_whole_answer` in `crates/cli/tests/cluster/inspect.rs`.

**Cost.** Each of these requests commits an empty record at every place that it asks, also when the console polls. A place that takes over 2 s to commit makes the answer incomplete. The protocol has one more command.

A place whose disk is nearly full [commits no such record](C19e-polling-filled-a-disk.md).
