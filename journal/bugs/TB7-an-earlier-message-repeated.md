# TB7. The repeat of a sender's earlier message was refused.

**How it showed.** The numbers 1, 2, 1 gave 200, 200 and 409 `superseded`.

**Found by** an independent tester (a model).

**Cause.** The home kept only each sender's last number.

**Fix.** From format 14 on it keeps the runs of consecutive numbers that have arrived. A number that was skipped is still refused, or its message would be acknowledged and lost.

**Test.** `an_earlier_number_succeeds_if_it_has_arrived_and_is_refused_if_it_was_skipped` in `crates/place/tests/transcripts/sends.rs`. An older test there expected the refusal, and now expects success.

**Cost.** One more entry for each run of a sender that has sent more than one message.
