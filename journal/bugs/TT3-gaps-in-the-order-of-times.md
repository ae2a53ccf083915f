# TT3 to TT5. Gaps in the order of `now()`

**Found by** an independent tester (a model), on real processes.

**How they showed.** `receive` timed out after a deadline, and missed a bid that was sent before it (TT3). Rows and messages for another place arrived behind later ones,
if they were large or that place's leader died (TT4). So did a message from a transaction block (TT5).

**Cause.** The owner's mark rose only when the step after the timeout was recorded (TT3). A place accepts another's letters in any order, apart from each sender's own (TT4).
A block's readings date from its rehearsal, and it cannot run again once it has committed (TT5).

**Fix.** For TT3, the mailbox's leader raises the mark as it decides the timeout. It does not while a step has locked the mark: a timeout cannot wait without delaying every owner's timers,
and an agent that polls would starve that step. So a sender on its second attempt can still be missed. TT4 and TT5 are open, and no fix was tried.

**Test.** The last four tests in `crates/place/tests/transcripts/time_order.rs`, of which three are expected to fail.

**Cost.** Any timeout of an owner at a place makes that owner's running steps there run again, if they have read the time and act.

**Later.** [Tickets](../decisions/810-tickets.md) closed TT3, since a timeout now takes its turn like a step. The promise no longer covers TT4 and TT5. All four tests pass.
