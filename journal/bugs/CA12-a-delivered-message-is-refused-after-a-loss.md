# CA12. The repeat of a delivered message was refused after a loss.

**How it showed.** A message with `once` was acknowledged, and `main` returned it. The launch's home was then declared lost, and the outcome stayed. A repeat of the request got `launch_ended`, which means that `main` "was not sent the message".

**Found by** an independent tester (a model).

**Cause.** Only the home had its senders' numbers. Its stand-in answered as if it knew that there had been no such message.

**Fix.** A second place was told of every message already, and now keeps its sender and number too (`place/src/leader/send.rs`). When a stand-in refuses a message that has `once`, the node asks every place for that receipt.
Without one the answer is `outcome_unknown`, because the lost home may have taken a try whose node died before it could tell a second place.
Putting the numbers into the outcome was the first idea, but a launch may have any number of senders, and one that is still running has no outcome.

**Tests.** `repeated_sends:home-is-lost` in `tests/cases/`, and `a_second_place_knows_exactly_the_messages_of_which_it_has_receipts` in `place/tests/transcripts/sends.rs`.

**Cost.** A second copy of each sender's numbers, and format 16. A new message to an ended launch whose home was lost gets `outcome_unknown` too, and so does the repeat of one from before `upgrade finalize`.
