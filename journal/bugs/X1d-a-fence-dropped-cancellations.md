# X1d. A cancelled agent could go on while its lost home was being replaced

**How it showed.** In a transcript, an agent was in doubt when every place heard that its launch was cancelled. Its home was then lost, and the hop was settled. The agent went on, and the launch was `done`.

When we fixed [X1b](X1b-cancel-returned-too-soon.md), we found it, by reading what else could undo a cancellation.

**Cause.** A place that fenced a lost home dropped all that home's cancellations. The stand-in announces them again, but only later.

**Fix.** Those that an owner asked for now stay, until the stand-in announces them or the batch is forgotten (`Cancellations::fence`).

**Test.** `a_cancel_that_every_place_has_heard_holds_while_its_lost_home_is_replaced`, in `transcripts/launches.rs`.

**Cost.** After a loss, each place may keep the lost home's last list until its batches are forgotten.
