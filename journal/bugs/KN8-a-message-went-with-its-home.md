# KN8. An acknowledged message went with a lost home, and its launch ended as done.

**How it showed.** `send` exited 0, and the home was then declared lost. The agent, which was elsewhere, timed out in `receive` and returned a wrong result.

**Found by** an independent tester (a model).

**Cause.** A launch runs on after the loss of its home if its agent has sent the home nothing. No other place knew that the mailbox was not empty.

**Fix.** Before `send` succeeds, a second place notes that the launch has mail, in the way that it notes a cancellation. The stand-in then stops the launch with `PlaceLost`. Until it has heard from every place, it also stops one whose `main` calls `receive` with a timeout.

**Test.** `a_launch_whose_message_went_with_its_home_is_stopped` in `crates/place/tests/transcripts/sends.rs`, and `test_a_loss_stops_only_the_launch_whose_message_it_took` in `python/tests/test_answers.py`.

**Cost.** Each `send` takes a second commit, and waits while every other place is down. It needs format 14.

## KN8b. The second place was lost too.

**How it showed.** With both places lost, and no replica of the home up, the launch still ran on. Reading the code showed that the two losses need not overlap, because nobody told a new second place.

**Fix.** A loss recovery or a retirement tells a new witness of the launches with unread messages. After losses that overlap, each launch of the lost home stops when its `main` asks for a message.

**Test.** `after_two_losses_a_launch_is_stopped_only_if_it_asks_for_a_message` and the next test in `sends.rs`, `answers:message-lost-with-two-places-and-their-disks`, and the simulator's `--losses --approvals`.

**Cost.** After two such losses, a `main` that would have received only from its children stops too. It needs format 14.
