# C19c. After a pause, a node answered `batches`, `stuck` and `inspect` from the past

**How it showed.** A place's leader was stopped, a batch was launched and ended under the next leader, and the first node was resumed with `GET /v1/batches` waiting for it. In 2 of 6 tries it answered without that batch, and named nothing as unreachable.

Who found it was not recorded.

**The cause.** An inspection needs no commit, so nothing showed that its leader still led.

**The fix.** For 2 s after its node has started or woken from a pause, a leader holds such a reply until a record is committed, as it does for other reads. A deposed leader then never replies, and the query goes to the new one.

**The test.** `a_look_needs_a_commit_only_if_the_leader_has_just_woken_from_a_pause`, in `crates/place/tests/transcripts/inspection.rs`.

**The cost.** One empty record for such a query.

The fix of [C19d](C19d-a-cut-off-leader-showed-the-past.md) has since replaced this one, and its test.
