# H9b. Two owners whose long steps locked one row in turn could keep a writer from it for ever.

**How it showed.** A client's write waited for one step's lock. When that was released, another owner had locked the row meanwhile, and the write waited again.

Who found it was not recorded.

**Cause.** Locks do not exclude each other, and a new one was granted whatever waited.

**Fix.** No lock is granted on a row that a command, a letter or an inline step waits for, until that has had its turn.

**Test.** `two_owners_that_lock_a_row_in_turn_do_not_keep_a_writer_from_it`, in `crates/place/tests/transcripts/sharing.rs`.

**Cost.** A long step may wait for another owner's lock on the same row before it runs again. [H9c](H9c-locks-that-lapse.md) bounds how long a write waits for one step.
