# H9. A long step that had met a conflict closed its place for as long as it ran.

**How it showed.** One agent shut out another owner for 25 s, although they shared no table.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** A step ran again while its place did nothing else.

**Fix.** The step runs again with a lock on the keys and prefixes that it has read, and on their whole tables if that fails too. Only writes
to those wait. `leader/locks.rs` has the rules that keep anybody from starving. A step whose calls were too many to keep now conflicts only
with changes to tables that it has read.

**Test.** In `crates/place/tests/transcripts/sharing.rs`: `a_step_that_runs_again_holds_up_only_writes_to_what_it_has_read` and
`a_step_that_reads_other_rows_each_time_still_commits`.

**Cost.** A step may run three times or more, where it ran twice. [H9c](H9c-locks-that-lapse.md) bounds how long a write to a locked row waits.
