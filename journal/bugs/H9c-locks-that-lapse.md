# H9c. A write to a locked row waited for the whole of another owner's long step.

**How it showed.** One owner's step read a row of a shared table, met a conflict, and then looped until its fuel was gone. Every other write to that row waited as long, which with the most fuel
that an owner may ask for is about 25 s.

Who found it was not recorded.

**Cause.** A lock lasted as long as its step.

**Fix.** After 3 s a lock holds back only its own tenant's writes. A step that ends by running out of fuel loses nothing by that. One that has been overtaken twice gets a last try under a lock that
does not lapse.

A step of any length cannot be sure to commit while the rows that it has read are written by others who never wait. So one side must give way, and since [H9d](H9d-the-last-try.md) it is the writers.

**Test.** `others_wait_only_briefly_for_a_locked_row_and_the_step_still_ends`, in `crates/place/tests/transcripts/sharing.rs`.

**Cost.** A contended step of over 3 s may run four times. A write may still wait for the whole of the last try.
