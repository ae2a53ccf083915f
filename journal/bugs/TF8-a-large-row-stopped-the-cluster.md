# TF8. Replacing a row of over 256 bytes stopped every leader in turn.

**How it showed.** One agent read and wrote a row of 600 bytes, and two nodes of three panicked. No release had this.

**Found by** an independent tester (a model).

**Cause.** The new check of `old_bytes` took a row's size for linear in its length, but a large row has more overhead. Its author had added no test of it.

**Fix.** The check and the count share one function.

**Test.** `a_step_replaces_a_row_of_any_size_that_it_has_read` in `crates/place/tests/transcripts/gate.rs`.

**Cost.** None.
