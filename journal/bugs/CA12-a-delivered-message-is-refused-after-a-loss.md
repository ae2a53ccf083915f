# CA12. The repeat of a delivered message is refused after a loss.

**Open.** A message with `once` was acknowledged, and `main` returned it. The launch's home was then declared lost, and the outcome stayed. A repeat of the request got `launch_ended`, which means that `main` "was not sent the message".
The API says that a repeat succeeds until the batch is forgotten. A sender whose first answer was lost would conclude that its approval had no effect.

**Found by** an independent tester (a model).

**Cause.** Only the home has its senders' numbers (`place/src/leader/send.rs`). A successor gets them, but a stand-in does not, and answers as if it knew that there had been no such message.

**Test.** `repeated_sends:home-is-lost` in `tests/cases/`. Its control is `home-retires`.
