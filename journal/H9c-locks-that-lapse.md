# H9c. A write to a locked row waited for the whole of another owner's long step.

**How it showed.** One owner's step read a row of a shared table, met a conflict, and then looped until its fuel was gone. Every other write to that row waited as long, which with the most fuel
that an owner may ask for is about 25 s.

**Cause.** A lock lasted as long as its step.

**Fix.** After 3 s a lock holds back only its own tenant's writes. A step that ends by running out of fuel loses nothing by that. One that has been overtaken twice gets a last try under a lock that
does not lapse. An owner's step has only the default fuel for that try, and if that is too little, its report says what to do.

A step of any length cannot be sure to commit while the rows that it has read are written by others who never wait. So one side must give way, and we chose the step that has asked for more than the default.

**Test.** `others_wait_only_briefly_for_a_locked_row_and_the_step_still_ends`, in `crates/place/tests/transcripts/sharing.rs`.

**Cost.** A contended step of over 3 s may run four times. An owner's step that needs more than the default fuel, and whose rows clients or other owners keep writing, now fails where it used to commit.
The operator's steps never fail in that way, so a write may still wait for the whole of their last try.
