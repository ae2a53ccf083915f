# L5b. A child that was spawned late in a loss recovery was stopped with no report

**How it showed.** An agent whose home was lost spawned a child between the phases `Report` and `Judge`. The outcome did not mention the child.

Who found it was not recorded.

**Cause.** The child came too late to be seen alive, and the letter with its birth waited behind a lost one. Only births that arrived after the judgement were counted.

**Fix.** The judgement also counts the births in letters that were sent after the fence. Those children cannot have been lost, so the launch waits for their reports.

**Test.** `a_child_that_is_born_after_the_loss_recovery_has_counted_is_reported`, in `transcripts/launches.rs`.

**Cost.** None.
