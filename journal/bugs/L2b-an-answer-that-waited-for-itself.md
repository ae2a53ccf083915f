# L2b. A scan of over 2 MiB through `resource`, at the table's own place, never ended.

**How it showed.** The agent waited for its table for ever, and `cancel` did not end it. The same program finished before [L2](L2-copies-of-one-answer.md) was fixed.

Who found it was not recorded.

**Cause.** A long scan's answer was a letter, even to the same place. A place accepted a large answer only while few were on their way to it in its own outbox, and this one was among those.

**Fix.** An answer for an agent at the same place is delivered in the record that makes it, as a short scan's is. So it counts at once among those that wait for their steps.

**Tests.** `a_large_scan_through_a_handle_is_answered_at_the_tables_own_place`, in `crates/place/tests/transcripts/room.rs`, and
`one_large_scan_through_a_handle_has_its_rows_at_the_tables_own_place` in `scans.rs` beside it.

**Cost.** None.
